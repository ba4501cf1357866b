//! Coalitions that attack views, backlogs and handoffs on a fixed schedule. Each test asserts the promised behavior.

mod attacker;
mod backlog;
mod coalition;
mod costs;
mod equivocation;
mod handoffs;
mod obstructor;
mod turnover;
mod views;
