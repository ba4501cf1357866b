//! How the other threads and tasks reach the driver.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use pelagic_protocol::{
    Block, BlockError, Committee, Input, MemberList, RosterError, StatusReport, Submission,
};
use tokio::sync::{mpsc, oneshot};

use crate::NodeError;

/// A request to the driver.
pub(crate) enum Command {
    Deliver(Input),
    /// Answered once the block is durable.
    SubmitBlock {
        block: Block,
        reply: oneshot::Sender<Result<Submission, BlockError>>,
    },
    SubmitRoster {
        epoch: u64,
        roster: Arc<Committee>,
        reply: oneshot::Sender<Result<(), RosterError>>,
    },
    /// Answered with the final height and the submitted blocks above it.
    ListBlocks {
        reply: oneshot::Sender<(Option<u64>, Vec<Block>)>,
    },
    GetStatus {
        reply: oneshot::Sender<StatusReport>,
    },
    ListMembers {
        reply: oneshot::Sender<MemberList>,
    },
    /// Ends the driver with this result.
    Stop(Result<(), NodeError>),
}

/// The driver has ended, so the node is shutting down.
#[derive(Debug)]
pub(crate) struct Stopped;

/// The sending end of the driver's command queue. The queue needs no bound of its own: each sender is
/// bounded by its connection limit or its number of jobs.
#[derive(Clone)]
pub(crate) struct DriverHandle {
    blocks: mpsc::UnboundedSender<Command>,
    others: mpsc::UnboundedSender<Command>,
}

/// The receiving end. A sender that is preempted during its send holds up every later command of its channel, so blocks,
/// which only the protocol thread sends, have their own.
pub(crate) struct Commands {
    blocks: mpsc::UnboundedReceiver<Command>,
    others: mpsc::UnboundedReceiver<Command>,
}

/// Returns the message that `poll_receiver` has ready. `try_recv` would park this thread until a preempted sender continues.
pub(crate) fn take_ready<T>(poll_receiver: impl FnOnce(&mut Context<'_>) -> Poll<Option<T>>) -> Option<T> {
    match poll_receiver(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(message) => message,
        Poll::Pending => None,
    }
}

impl Commands {
    pub(crate) fn poll_command(&mut self, context: &mut Context<'_>) -> Poll<Option<Command>> {
        match self.blocks.poll_recv(context) {
            Poll::Ready(Some(command)) => Poll::Ready(Some(command)),
            _ => self.others.poll_recv(context),
        }
    }
}

impl DriverHandle {
    pub(crate) fn create_channel() -> (Self, Commands) {
        let [(block_sender, blocks), (other_sender, others)] = [(); 2].map(|()| mpsc::unbounded_channel());
        (Self { blocks: block_sender, others: other_sender }, Commands { blocks, others })
    }

    fn send_command(&self, command: Command) -> Result<(), Stopped> {
        let sender = if matches!(command, Command::SubmitBlock { .. }) { &self.blocks } else { &self.others };
        sender.send(command).map_err(|_| Stopped)
    }

    pub(crate) fn deliver_input(&self, input: Input) {
        let _ = self.send_command(Command::Deliver(input));
    }

    pub(crate) fn stop_node(&self, result: Result<(), NodeError>) {
        let _ = self.send_command(Command::Stop(result));
    }

    pub(crate) async fn submit_block(&self, block: Block) -> Result<Result<Submission, BlockError>, Stopped> {
        self.send_request(|reply| Command::SubmitBlock { block, reply }).await
    }

    pub(crate) async fn submit_roster(
        &self,
        epoch: u64,
        roster: Arc<Committee>,
    ) -> Result<Result<(), RosterError>, Stopped> {
        self.send_request(|reply| Command::SubmitRoster { epoch, roster, reply }).await
    }

    pub(crate) async fn list_blocks(&self) -> Result<(Option<u64>, Vec<Block>), Stopped> {
        self.send_request(|reply| Command::ListBlocks { reply }).await
    }

    pub(crate) async fn get_status(&self) -> Result<StatusReport, Stopped> {
        self.send_request(|reply| Command::GetStatus { reply }).await
    }

    pub(crate) async fn list_members(&self) -> Result<MemberList, Stopped> {
        self.send_request(|reply| Command::ListMembers { reply }).await
    }

    async fn send_request<T>(
        &self,
        create_command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> Result<T, Stopped> {
        let (reply, response) = oneshot::channel();
        self.send_command(create_command(reply))?;
        response.await.map_err(|_| Stopped)
    }
}
