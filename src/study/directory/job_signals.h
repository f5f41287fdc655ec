// How a job's watcher tells the solver's library that the job was asked to stop. See
// journal/job-watcher.md.
#pragma once

#include <array>
#include <csignal>
#include <filesystem>

namespace quorra::study {

// Slurm's --signal, LSF and Grid Engine warn of a time limit by the last two.
inline constexpr std::array kStopSignals = {SIGTERM, SIGINT,  SIGHUP, SIGQUIT,
                                            SIGXCPU, SIGUSR1, SIGUSR2};
constexpr char kWatcherOption[] = "--watch-job";
constexpr char kWatcherVariable[] = "QUORRA_WATCHER";  // its process id

// One that this thread has blocked, and that waits; or else 0.
int waiting_stop_signal();

// The watcher leaves the signal waiting until this has returned. Throws FileError.
void note_stop_signal(const std::filesystem::path& work_dir, int number);

// One that has reached the watcher of this process's job, or else 0. Throws FileError.
int stop_signal_of_job(const std::filesystem::path& work_dir);

}  // namespace quorra::study
