//! Injected clock, randomness and task execution, and the sharing of a node's threads and memory.
//!
//! Node code reaches time, randomness and threads only through a [`Runtime`], so the same code runs
//! in production ([`SystemPlatform`]) and in a deterministic simulation (any other [`Platform`]).

mod admission;
mod attempt_budget;
mod build_gate;
mod connect;
mod connection_budget;
mod expiring_map;
mod function_pool;
mod instant;
mod memory;
mod moving_rate;
mod panics;
mod platform;
mod queue;
mod runtime;
mod system;
mod thread_priority;
mod virtual_time;

pub use admission::{
    Admission, ClientRead, LoadConfig, Overloaded, RequestKind, TaskGroup, TaskLevel, Ticket,
};
pub use attempt_budget::AttemptBudget;
pub use connect::hedge_connect;
pub use connection_budget::{ConnectionBudget, ConnectionPermit, get_descriptor_limit};
pub use expiring_map::ExpiringMap;
pub use instant::Instant;
pub use memory::{BodyClass, BodyStage, Budget, MemoryBudgets, MemoryLimits};
pub use moving_rate::MovingRate;
pub use panics::{Panicked, catch_panic};
pub use platform::{BlockingClass, CpuClock, Platform, TaskClass};
pub use queue::{FairQueue, Holder, Permit};
pub use runtime::{DeadlineExceeded, Runtime};
pub use system::SystemPlatform;
pub use thread_priority::shorten_time_slice;
pub use virtual_time::VirtualPlatform;
