use std::sync::Mutex;
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{BlockingClass, Instant, Platform, TaskClass};

/// A seeded platform for tests, on Tokio's clock. Under `#[tokio::test(start_paused = true)]`
/// sleeps take no real time. Blocking functions run on the calling thread.
pub struct VirtualPlatform {
    origin: tokio::time::Instant,
    generator: Mutex<StdRng>,
}

impl VirtualPlatform {
    /// Creates a platform whose random numbers follow from `seed`.
    pub fn new(seed: u64) -> Self {
        let generator = Mutex::new(StdRng::seed_from_u64(seed));
        Self { origin: tokio::time::Instant::now(), generator }
    }
}

impl Platform for VirtualPlatform {
    fn now(&self) -> Instant {
        Instant::from_origin(self.origin.elapsed())
    }

    fn get_unix_time(&self) -> Duration {
        self.origin.elapsed()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        tokio::time::sleep(duration).boxed()
    }

    fn generate_random(&self) -> u64 {
        self.generator.lock().expect("the generator does not panic").random()
    }

    fn spawn(&self, _class: TaskClass, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_blocking(&self, _class: BlockingClass, function: Box<dyn FnOnce() + Send>) {
        function();
    }
}
