//! Which names exist: listing markers, head records and the listing.

pub(crate) mod listing;
pub(crate) mod lost_head;
pub(crate) mod markers;
