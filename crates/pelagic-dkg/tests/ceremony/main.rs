//! Whole ceremonies through the public interface, with honest and dishonest participants.

mod complaints;
mod dealings;
mod decoders;
mod encryptions;
mod excerpts;
mod fixture;
mod formats;
mod lifecycle;
mod registrations;
mod repair_masks;
mod repairs;
mod vectors;
