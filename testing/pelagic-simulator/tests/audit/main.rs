//! Schedules from the second protocol review. Each test asserts the promised behavior.

mod attacker;
mod backlog;
mod coalition;
mod costs;
mod equivocation;
mod handoffs;
mod obstructor;
mod turnover;
mod views;
