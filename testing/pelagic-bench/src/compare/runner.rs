//! Times contenders in interleaved rounds and prints their medians, ranges and ratios.
//!
//! The clock is the CPU time of the process, which excludes preemption and includes any helper thread.

use std::time::Duration;

use cpu_time::ProcessTime;
use pelagic_crypto::cpu::{InstructionSet, get_instruction_set, limit_instruction_set};

/// A sample repeats its operation for at least this long.
const MINIMUM_SAMPLE_DURATION: Duration = Duration::from_millis(60);

/// One implementation of an operation.
pub struct Contender<'data> {
    name: &'static str,
    instruction_set: InstructionSet,
    /// Takes the iteration number, which selects the input.
    operation: Box<dyn FnMut(usize) + 'data>,
    iteration: usize,
}

impl<'data> Contender<'data> {
    pub fn new(name: &'static str, operation: impl FnMut(usize) + 'data) -> Self {
        Self { name, instruction_set: InstructionSet::Ifma, operation: Box::new(operation), iteration: 0 }
    }

    /// Runs Pelagic's code as on a processor without IFMA.
    pub fn without_ifma(operation: impl FnMut(usize) + 'data) -> Self {
        Self { instruction_set: InstructionSet::Avx2, ..Self::new("pelagic without IFMA", operation) }
    }

    /// Returns the mean duration of the operation, over batches that double until the sample is long enough.
    fn take_sample(&mut self) -> Duration {
        let outer_set = get_instruction_set();
        limit_instruction_set(self.instruction_set.min(outer_set));
        let (start, mut count) = (ProcessTime::now(), 0);
        while start.elapsed() < MINIMUM_SAMPLE_DURATION {
            for _ in 0..count.max(1) {
                (self.operation)(self.iteration);
                self.iteration += 1;
                count += 1;
            }
        }
        let elapsed = start.elapsed();
        limit_instruction_set(outer_set);
        elapsed / count
    }
}

pub struct Runner {
    pub round_count: u32,
}

impl Runner {
    /// Prints one line per contender. No sample is discarded, so a cold first round shows in the maximum.
    pub fn compare_contenders<const COUNT: usize>(
        &self,
        title: &str,
        mut contenders: [Contender<'_>; COUNT],
    ) {
        let mut samples = [const { Vec::new() }; COUNT];
        for round in 0..self.round_count as usize {
            // Rotating the order spreads cache and clock effects over the contenders.
            for index in (0..COUNT).map(|offset| (round + offset) % COUNT) {
                samples[index].push(contenders[index].take_sample());
            }
        }
        samples.iter_mut().for_each(|durations| durations.sort());
        println!("\n{title:<52}{:>10}{:>10}{:>10}{:>9}", "median", "minimum", "maximum", "ratio");
        for (contender, durations) in contenders.iter().zip(&samples) {
            let (median, minimum, maximum) =
                (compute_median(durations), durations[0], durations[durations.len() - 1]);
            let ratio = median.div_duration_f64(compute_median(&samples[0]));
            println!("  {:<50}{median:>10.2?}{minimum:>10.2?}{maximum:>10.2?}{ratio:>9.2}", contender.name);
        }
    }
}

fn compute_median(sorted_durations: &[Duration]) -> Duration {
    let count = sorted_durations.len();
    (sorted_durations[(count - 1) / 2] + sorted_durations[count / 2]) / 2
}
