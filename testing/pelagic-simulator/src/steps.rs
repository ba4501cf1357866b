//! Executes the adversary's steps.

use crate::adversary::choose_correct_members;
use crate::cluster::trace;
use crate::liveness::check_further_latency;
use crate::overload::{add_ceremony_rate, check_backlog_drains, limit_capacity, scale_capacity};
use crate::parameters::draw_duration;
use crate::plan::{Role, Step};
use crate::simulation::{DiskBackup, Simulation};

impl Simulation {
    /// Executes `steps` in order.
    pub fn execute_steps(&mut self, steps: &[Step]) {
        for &step in steps {
            trace!(self, "the adversary, with victims {:?}, executes {step:?}", self.adversary.victims);
            execute_step(self, step);
        }
    }
}

fn execute_step(simulation: &mut Simulation, step: Step) {
    let victims = simulation.adversary.victims.clone();
    let (dishonest, honest): (Vec<usize>, Vec<usize>) =
        (0..simulation.nodes.len()).partition(|index| simulation.nodes[*index].is_dishonest());
    match step {
        Step::Wait(duration) => simulation.advance_time(duration),
        Step::AwaitEntries(count) => {
            let target_count = simulation.checker.get_log().count_decisions() + count;
            await_progress(simulation, |simulation| {
                simulation.checker.get_log().count_decisions() >= target_count
            });
            let delay = draw_duration(
                &mut simulation.scheduler.rng,
                8 * (simulation.parameters.max_latency + simulation.parameters.max_disk_latency),
            );
            simulation.advance_time(delay);
        }
        Step::AwaitHeights(count) => {
            let target_height =
                simulation.get_final_height().unwrap_or(simulation.parameters.first_height - 1) + count;
            await_progress(simulation, |simulation| simulation.get_final_height() >= Some(target_height));
        }
        Step::ChooseVictims => {
            simulation.adversary.victims = choose_members(simulation, simulation.get_fault_bound(), &[])
        }
        Step::IsolateVictims => simulation.network.isolate_nodes(victims),
        Step::CrashVictims => victims.into_iter().for_each(|index| simulation.crash_node(index)),
        Step::StarveVictims(class) => simulation.network.starve_nodes(class, victims),
        Step::StarveOthers(class) => {
            simulation
                .network
                .starve_nodes(class, honest.into_iter().filter(|index| !victims.contains(index)).collect());
        }
        Step::Heal => {
            simulation.network.restore_links();
            honest.into_iter().for_each(|index| simulation.start_node(index));
        }
        Step::RestartAll => {
            let running: Vec<usize> =
                honest.into_iter().filter(|index| simulation.nodes[*index].is_running()).collect();
            running.iter().for_each(|index| simulation.crash_node(*index));
            running.iter().for_each(|index| simulation.start_node(*index));
        }
        Step::WipeDisks => {
            let faulty_count =
                simulation.nodes.iter().filter(|node| node.is_faulty() || node.role != Role::Correct).count();
            for index in choose_members(
                simulation,
                simulation.get_fault_bound().saturating_sub(faulty_count),
                &victims,
            ) {
                simulation.wipe_disk(index);
                simulation.start_node(index);
            }
        }
        Step::BackUpVictims => {
            simulation.adversary.backups =
                victims.into_iter().map(|index| (index, simulation.copy_disk(index).0)).collect();
        }
        Step::RestoreBackups => {
            for (index, contents) in std::mem::take(&mut simulation.adversary.backups) {
                if simulation.nodes.can_add_fault() {
                    simulation.restore_disk(index, DiskBackup(contents));
                    simulation.start_node(index);
                }
            }
        }
        Step::LimitCapacity(resource, utilization) => limit_capacity(simulation, resource, utilization),
        Step::ScaleCapacity(resource, factor) => {
            scale_capacity(simulation.parameters.get_hardware(), resource, factor)
        }
        Step::SetSteal(steal) => simulation.parameters.get_hardware().steal = steal,
        Step::WithholdBlocks(round_count) => simulation.withhold_blocks(round_count),
        Step::RequireDrain => check_backlog_drains(simulation),
        Step::RequireLatency => {
            add_ceremony_rate(&mut simulation.parameters);
            check_further_latency(simulation);
        }
        Step::GoSilent => {
            simulation.adversary.is_silent = true;
            dishonest.into_iter().for_each(|index| simulation.crash_node(index));
        }
    }
}

fn choose_members(simulation: &mut Simulation, count: usize, excluded_indices: &[usize]) -> Vec<usize> {
    let committee = simulation.checker.get_log().get_newest_committee();
    choose_correct_members(
        &simulation.nodes,
        &mut simulation.scheduler.rng,
        committee,
        count,
        excluded_indices,
    )
}

/// Runs until `condition` holds, or until no height has become final for several rounds and windows.
fn await_progress(simulation: &mut Simulation, condition: impl Fn(&Simulation) -> bool) {
    let timeout = 8 * (simulation.genesis.schedule.round_interval + simulation.genesis.schedule.phase_window);
    loop {
        let final_height = simulation.get_final_height();
        if simulation.run_until(timeout, &condition) || simulation.get_final_height() == final_height {
            return;
        }
    }
}
