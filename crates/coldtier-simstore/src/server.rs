//! Start-up, the listener and shutdown.
use crate::{AdminClient, AdminError, Profile, Settings};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

/// Options of a simulated store.
#[derive(Clone, Debug, clap::Args)]
pub struct SimstoreArgs {
    /// Address to listen on.
    #[arg(long, env = "COLDTIER_LISTEN", default_value = "127.0.0.1:9000")]
    pub listen: String,
    /// Directory that holds the objects.
    #[arg(long, env = "COLDTIER_DATA_DIR")]
    pub data_dir: PathBuf,
    /// Initial settings.
    #[command(flatten)]
    pub settings: Settings,
}
/// A failure to start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {}
/// A store that runs on the current Tokio runtime until it is stopped or dropped.
pub struct SimulatedStore {
    address: SocketAddr,
}
impl SimulatedStore {
    /// Starts a store on a free loopback port. Any credentials and bucket name are accepted.
    pub async fn start_local(
        _data_directory: &Path,
        _profile: Profile,
    ) -> Result<Self, StartError> {
        todo!()
    }
    /// Starts a store with the given options.
    pub async fn start(_args: SimstoreArgs) -> Result<Self, StartError> {
        todo!()
    }
    /// Returns the S3 endpoint, such as `http://127.0.0.1:9000`.
    pub fn get_endpoint(&self) -> String {
        format!("http://{}", self.address)
    }
    /// Creates a client of this store's admin API.
    pub fn create_admin_client(&self) -> Result<AdminClient, AdminError> {
        AdminClient::new(&self.get_endpoint())
    }
    /// Closes all connections and releases the data directory.
    pub async fn stop(self) {
        todo!()
    }
}
/// Runs a store until SIGINT or SIGTERM.
pub async fn run(_args: SimstoreArgs) -> Result<(), StartError> {
    todo!()
}
