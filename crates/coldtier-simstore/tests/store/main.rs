//! Drives the store over loopback through the `object_store` S3 client.

mod accounting;
mod faults;
mod fixture;
mod listing;
mod multipart;
mod objects;
mod recovery;
