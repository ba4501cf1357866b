//! The body of the fuzz target `websocket`.

use std::time::Duration;

use super::framing::Closure;
use super::subscriber::ClientMessage;
use super::subscription::Subscription;
use super::websocket::{MessageReader, write_close_frame};

/// Reads `input` as a chunk size and a client's frames. The messages and answers must not depend on the chunk size,
/// the answers must be linear in the frames, and each refusal must fit a close frame.
pub fn check_websocket(input: &[u8]) {
    let [chunk_size, frames @ ..] = input else { return };
    let (results, output) = read_messages(frames, usize::from(*chunk_size) + 1);
    assert!(output.len() <= frames.len() * 4);
    for result in &results {
        if let Ok(ClientMessage::Query(query)) = result
            && let Err(error) = Subscription::parse(query, None, Duration::from_secs(2))
        {
            let mut frame = Vec::new();
            write_close_frame(&Closure::new(Closure::POLICY_VIOLATION, error.to_string()), &mut frame);
            assert!(query.len() <= 256 && frame.len() <= 127);
        }
    }
    assert_eq!((results, output), read_messages(frames, usize::MAX));
}

fn read_messages(frames: &[u8], chunk_size: usize) -> (Vec<Result<ClientMessage, Closure>>, Vec<u8>) {
    let (mut reader, mut results, mut output) = (MessageReader::default(), Vec::new(), Vec::new());
    for mut chunk in frames.chunks(chunk_size) {
        while let Some(result) = reader.read_message(&mut chunk, &mut output).transpose() {
            results.push(result);
            if matches!(results.last(), Some(Err(_) | Ok(ClientMessage::Close))) {
                return (results, output);
            }
        }
        assert!(chunk.is_empty());
    }
    (results, output)
}
