//! Control goes back, and forgets the storage nodes' starts (rule 14).

use std::sync::Arc;

use keyfall_types::Start;
use parking_lot::Mutex;

use super::*;

impl World {
    /// Every node starts again, and no machine is rebooted.
    pub(super) fn restore_control(&mut self) {
        self.era = Start(self.era.0 + (1 << 21));
        self.control.values_mut().for_each(|start| *start = Start(1));
        let running = Vec::from_iter(self.nodes().filter(|node| !self.dead.contains(node)));
        running.into_iter().for_each(|node| self.restart(node, Ending::Kill));
    }

    /// The node stops cleanly, and goes on elsewhere. Its old machine keeps its disk and its memory.
    fn move_to_another_machine(&mut self, node: Node) {
        let mut lineage = self.process(node).lineage.lock().clone();
        if !self.has(Flaw::RecordedStopsJump) {
            lineage.note_clean_stop();
        }
        let (lineage, disk) = (Arc::new(Mutex::new(lineage)), self.disks[node as usize].clone());
        let process = Process { lineage, ..Process::before_the_first() };
        let memories = [(); 2].map(|()| Memory::new(RecoveryState::Recovering));
        self.twins.insert(node, Twin { disk, memories, process });
        self.restart(node, Ending::Stop { reboots: true });
    }

    /// Copies commit beside a bare majority. After the restore their originals start in their places.
    fn restore_beside_originals(&mut self) -> Verdict {
        self.finish(PARENT)?;
        self.catch_up()?;
        let copied = Vec::from_iter(self.forgetful.iter().map(|(node, _)| *node));
        for node in copied.iter().copied() {
            if self.random.random() {
                self.start_copy(node);
                self.cut_off_a_minority(node);
                self.recover_fully(node, PARENT);
                self.dead.clear();
                self.recover_fully(node, PARENT);
            } else {
                self.move_to_another_machine(node);
            }
        }
        self.cut_off_a_minority(copied[0]);
        self.work(copied[0])?;
        self.dead.clear();
        for node in self.nodes().filter(|node| !copied.contains(node)) {
            let endings = [Ending::Kill, Ending::PowerCut, Ending::Stop { reboots: false }];
            if let Some(ending) = endings.get(self.random.random_range(0..12)) {
                self.restart(node, *ending);
            }
        }
        copied.iter().for_each(|node| self.change_twins(*node));
        self.twins.clear();
        for _ in 0..self.random.random_range(1..=2) {
            self.restore_control();
            self.cut_off_a_minority(copied[0]);
            self.nodes().for_each(|node| self.recover_fully(node, PARENT));
            self.dead.clear();
            self.check(PARENT)?;
        }
        Ok(())
    }
}

fn run(seed: u64, flaw: Option<Flaw>) -> Verdict {
    let mut world = World::new(seed, flaw);
    if world.are_key_voters || world.policy != Policy::Await {
        return Ok(());
    }
    world.restore_beside_originals()?;
    world.suffer_faults()?;
    world.restore_control();
    world.suffer_faults()
}

#[test]
fn rule_14_no_proof_vouches_for_an_old_image_after_a_restore() {
    let failed = seeds(3_000).filter_map(|seed| Some((seed, run(seed, None).err()?)));
    assert_eq!(Vec::from_iter(failed.take(20)), []);
}

#[test]
fn a_jump_needs_witnesses_and_no_recorded_stop() {
    for flaw in [Flaw::JumpsNeedNoWitness, Flaw::RecordedStopsJump] {
        let loses = |seed: &u64| run(*seed, Some(flaw)) == Err("a committed entry can be lost");
        let seed = seeds(3_000).find(loses).expect("no seed shows the flaw");
        println!("{flaw:?}: seed {seed}");
    }
}
