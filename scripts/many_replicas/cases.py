"""The timetable that every machine derives from the same arguments. Times are in seconds."""

from dataclasses import dataclass

VOTER_COUNT = 3
CLIENT_INDEX = 3
FIRST_REPLICA_INDEX = 4
# Relative to the start of a case. The write load needs the time before it to read the keys.
BASELINE_WINDOW = (5.0, 12.0)
WAVE_COUNT = 10
# One joiner in this many is killed.
KILL_DIVISOR = 10
# Between the end of the load and of the case, in which `bench write` checks its history.
CLEANUP_DURATION = 4.0

CASE_DESCRIPTIONS = {
    "lone": "one replica",
    "burst": "all replicas at once",
    "waves": "all replicas in ten waves",
    "kill": "like burst; the origin, which is a voter, and a tenth of the joiners are killed",
    "donors": "like burst, after two replicas have synced",
    "donors-kill": "like donors; one of the two, the origin and a tenth of the joiners are killed",
}


@dataclass(frozen=True)
class Case:
    name: str
    label: str
    start_time: float
    sync_duration: float
    wave_interval: float
    kill_delay: float
    # The replica of the case `lone`.
    lone_rank: int

    def count_early_replicas(self) -> int:
        return 2 if self.name.startswith("donors") else 0

    def get_join_time(self) -> float:
        early_duration = self.sync_duration if self.count_early_replicas() else 0
        return self.start_time + BASELINE_WINDOW[1] + early_duration

    def get_replica_start_time(self, rank: int) -> float | None:
        if rank < self.count_early_replicas():
            return self.start_time + BASELINE_WINDOW[1]
        if self.name == "lone" and rank != self.lone_rank:
            return None
        wave_index = rank % WAVE_COUNT if self.name == "waves" else 0
        return self.get_join_time() + wave_index * self.wave_interval

    def get_kill_time(self) -> float | None:
        return self.get_join_time() + self.kill_delay if self.name.endswith("kill") else None

    def get_sync_end_time(self) -> float:
        wave_duration = (WAVE_COUNT - 1) * self.wave_interval if self.name == "waves" else 0
        return self.get_join_time() + wave_duration + self.sync_duration

    def get_end_time(self) -> float:
        return self.get_sync_end_time() + CLEANUP_DURATION
