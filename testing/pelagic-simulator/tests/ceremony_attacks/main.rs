//! Scripted attacks of a coalition on ceremonies. The wrapped validators of its members follow the protocol, and the
//! script drops their messages and sends others in their names.

mod delays;
mod downloads;
mod drafts;
mod script;
