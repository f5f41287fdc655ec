// What does send cost a solver if its collectives finish behind the next step's computing? Run it
// under mpirun. journal/deferred-shuffle.md has the results.
#include <fmt/core.h>
#include <quorra/quorra_mpi.h>

#include <CLI/CLI.hpp>
#include <array>
#include <deque>
#include <random>

#include "client/shuffle.h"
#include "synthetic/partition.h"

namespace quorra::deferred_shuffle {
namespace {

enum class Design : uint8_t {
  kNoSend,
  kBlocking,          // as it ships: pack, agree, exchange
  kDeferredExchange,  // pack and agree; the exchange ends in the next send
  // The agreement ends in the next send, which is when errors are known, and the exchange in the
  // one after. It cannot begin sooner, since ranks in different calls would disagree on its sizes.
  kDeferredBoth,
};

struct Trial {
  uint64_t cells_per_rank = 125'000;
  int steps = 40;
  int sweeps = 20;  // over the rank's values, in one iteration
  int iterations = 10;
  double jitter = 0.3;  // of each rank's work in each iteration, either way
  bool scattered = false;
  bool coupled = false;  // each iteration ends in a reduction, as an implicit solver's does
};

// One step on its way, through the Shuffle and the MPI adaptor that ship.
class Passage {
 public:
  Passage(const study::Layout& layout, std::span<const int64_t> ids)
      : callbacks_(intercepted()),
        group_(&callbacks_),
        blocks_(layout, group_.size()),
        shuffle_(group_, layout, 0, blocks_, ids),
        block_(shuffle_.block_cells()),
        first_cell_(layout.places[0].first_cell(blocks_.of(group_.rank()).first)) {}

  void pack(const std::vector<double>& values) {
    QUORRA_CHECK(!shuffle_.pack(values.data(), block_.data()));
  }
  void agree() { group_.agree({}); }
  void exchange() { shuffle_.complete(block_.data()); }

  void begin_agreement() {
    MPI_Iallreduce(MPI_IN_PLACE, mpi().reduced, 6, MPI_INT64_T, MPI_MIN, mpi().comm, &request_);
  }
  void end_agreement() { quorra_mpi_wait(&request_, -1); }
  // Shuffle::complete is called twice. The first time, its exchange begins and then "fails", so
  // that it copies nothing. The second time, its exchange only waits.
  void begin_exchange() {
    client::failure_of([this] { complete_in(Phase::kBegin); });
  }
  void end_exchange() { complete_in(Phase::kEnd); }

  void check(int step) const {
    for (size_t cell = 0; cell < block_.size(); ++cell) {
      QUORRA_CHECK(block_[cell] == static_cast<float>(first_cell_ + cell + step));
    }
  }

 private:
  enum class Phase : uint8_t { kWhole, kBegin, kEnd };
  static inline Phase phase = Phase::kWhole;
  static inline MPI_Request* request = nullptr;

  quorra_mpi_context& mpi() const { return *static_cast<quorra_mpi_context*>(callbacks_.context); }

  void complete_in(Phase now) {
    phase = now;
    request = &request_;
    exchange();
  }

  static quorra_group intercepted() {
    quorra_group group = quorra_mpi_group(MPI_COMM_WORLD);
    group.exchange = [](void* context, const void* out, const quorra_extent* out_extents, void* in,
                        const quorra_extent* in_extents) {
      const Phase now = std::exchange(phase, Phase::kWhole);
      if (now == Phase::kWhole)
        return quorra_mpi_exchange(context, out, out_extents, in, in_extents);
      if (now == Phase::kEnd) return MPI_Wait(request, MPI_STATUS_IGNORE);
      const auto* mpi = static_cast<quorra_mpi_context*>(context);
      int* const sent = mpi->words;
      int* const received = sent + 2 * static_cast<size_t>(mpi->size);
      quorra_mpi_count_words(out_extents, mpi->size, sent);
      quorra_mpi_count_words(in_extents, mpi->size, received);
      MPI_Ialltoallv(out, sent, sent + mpi->size, MPI_UINT32_T, in, received, received + mpi->size,
                     MPI_UINT32_T, mpi->comm, request);
      return 1;
    };
    phase = Phase::kWhole;
    return group;
  }

  quorra_group callbacks_;
  client::SolverGroup group_;
  client::Blocks blocks_;
  client::Shuffle shuffle_;
  std::vector<float> block_;
  uint64_t first_cell_;
  MPI_Request request_ = MPI_REQUEST_NULL;
};

void compute(const Trial& trial, std::vector<double>& state, std::mt19937& random) {
  std::uniform_real_distribution<> factor(1 - trial.jitter, 1 + trial.jitter);
  for (int iteration = 0; iteration < trial.iterations; ++iteration) {
    const auto updates = static_cast<size_t>(factor(random) * trial.sweeps * state.size());
    for (size_t done = 0; done < updates; done += state.size()) {
      const size_t count = std::min(state.size(), updates - done);
      for (size_t i = 1; i < count; ++i) state[i] = 0.5 * (state[i] + state[i - 1]) + 1;
    }
    double residual = state.back();
    if (trial.coupled)
      MPI_Allreduce(MPI_IN_PLACE, &residual, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
}

void send(Design design, Passage& own, Passage& last, const std::vector<double>& values, int step) {
  switch (design) {
    case Design::kNoSend:
      return;
    case Design::kBlocking:
      own.pack(values);
      own.agree();
      return own.exchange();
    case Design::kDeferredExchange:
      if (step > 0) last.end_exchange();
      own.pack(values);
      own.agree();
      return own.begin_exchange();
    case Design::kDeferredBoth:
      if (step > 1) own.end_exchange();
      own.pack(values);
      own.begin_agreement();
      if (step == 0) return;
      last.end_agreement();
      return last.begin_exchange();
  }
}

// Returns the whole run's milliseconds for each step.
double play(const Trial& trial, Design design, int rank, int ranks) {
  study::Layout layout{.places = {{.cells = trial.cells_per_rank * ranks}},
                       .fields = {{.steps = 1}}};
  layout.cut_into_shards(ranks * 3 / 4);  // Lockgate's 64 ranks send to 48
  using synthetic::Partition;
  const std::vector<uint64_t> cells =
      synthetic::cells_of(trial.scattered ? Partition::kScattered : Partition::kBlock,
                          layout.places[0].cells, 1, rank, ranks);
  const std::vector<int64_t> ids(cells.begin(), cells.end());
  std::array<Passage, 2> passages = {Passage(layout, ids), Passage(layout, ids)};
  std::vector<double> state(ids.size()), values(ids.size());
  std::mt19937 random(rank);  // every design gets the same work

  MPI_Barrier(MPI_COMM_WORLD);
  const double began = MPI_Wtime();
  for (int step = 0; step < trial.steps; ++step) {
    compute(trial, state, random);
    for (size_t i = 0; i < ids.size(); ++i) values[i] = static_cast<double>(ids[i] + step);
    send(design, passages[step % 2], passages[1 - step % 2], values, step);
  }
  Passage& final = passages[1 - trial.steps % 2];
  Passage& before = passages[trial.steps % 2];
  if (design == Design::kDeferredBoth) {
    final.end_agreement();
    final.begin_exchange();
    before.end_exchange();
  }
  if (design >= Design::kDeferredExchange) final.end_exchange();
  MPI_Barrier(MPI_COMM_WORLD);
  const double seconds = MPI_Wtime() - began;
  if (design != Design::kNoSend) {
    final.check(trial.steps - 1);
    before.check(trial.steps - 2);
  }
  return 1e3 * seconds / trial.steps;
}

}  // namespace
}  // namespace quorra::deferred_shuffle

int main(int argc, char** argv) {
  using namespace quorra::deferred_shuffle;
  Trial trial;
  CLI::App app("Prints what each way of sending adds to a step, in milliseconds.");
  app.add_option("--cells-per-rank", trial.cells_per_rank);
  app.add_option("--steps", trial.steps)->check(CLI::Range(2, 100'000));
  app.add_option("--sweeps", trial.sweeps);
  app.add_option("--jitter", trial.jitter);
  CLI11_PARSE(app, argc, argv);

  MPI_Init(&argc, &argv);
  int rank = 0, ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  play(trial, Design::kBlocking, rank, ranks);  // makes the connections
  for (const bool coupled : {true, false}) {
    for (const bool scattered : {false, true}) {
      trial.coupled = coupled;
      trial.scattered = scattered;
      const double alone = play(trial, Design::kNoSend, rank, ranks);
      std::string line =
          fmt::format("{:9} {:9} a step is {:.1f}", coupled ? "coupled" : "uncoupled",
                      scattered ? "scattered" : "block", alone);
      for (const auto& [design, name] : {std::pair(Design::kBlocking, "blocking"),
                                         {Design::kDeferredExchange, "deferred exchange"},
                                         {Design::kDeferredBoth, "deferred both"}}) {
        line += fmt::format("; {} {:+.2f}", name, play(trial, design, rank, ranks) - alone);
      }
      if (rank == 0) fmt::print("{}\n", line);
    }
  }
  MPI_Finalize();
}
