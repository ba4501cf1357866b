//! The secrets: what is stored, when each is erased (S10), and when a former member holds nothing of use (S12).

pub(crate) mod key_store;
pub(crate) mod repair;
pub(crate) mod retention;
pub(crate) mod retirement;
pub(crate) mod secrets;
