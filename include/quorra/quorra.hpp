// The solver's interface for C++11 and later. Each call has the contract of its namesake in
// quorra.h, and throws quorra::Error where that returns a status. With MPI, include quorra_mpi.h
// too, and pass quorra_mpi_group(comm).
#ifndef QUORRA_QUORRA_HPP
#define QUORRA_QUORRA_HPP

#include <quorra/quorra.h>

#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

namespace quorra {

class Error : public std::runtime_error {
 public:
  Error(quorra_status status, const char* message) : std::runtime_error(message), status_(status) {}
  quorra_status status() const { return status_; }

 private:
  quorra_status status_;
};

// One rank's handle on one attempt at a run. Not thread-safe. Destroying it before finish()
// abandons the attempt, leaving no trace.
class Run {
 public:
  // A run of one rank.
  explicit Run(const std::vector<int64_t>& cell_ids, const quorra_options* options = nullptr)
      : Run(cell_ids.data(), cell_ids.size(), nullptr, options) {}
  // Collective.
  Run(const std::vector<int64_t>& cell_ids, const quorra_group& group,
      const quorra_options* options = nullptr)
      : Run(cell_ids.data(), cell_ids.size(), &group, options) {}
  Run(const int64_t* cell_ids, size_t count, const quorra_group* group,
      const quorra_options* options) {
    quorra_run* run = nullptr;
    check(quorra_attach(options, group, cell_ids, count, &run));
    run_.reset(run);
  }

  // Collective.
  void send(const std::string& field, int64_t step, const double* values, size_t count) {
    check(quorra_send_f64(run_.get(), field.c_str(), step, values, count));
  }
  void send(const std::string& field, int64_t step, const float* values, size_t count) {
    check(quorra_send_f32(run_.get(), field.c_str(), step, values, count));
  }
  // For a vector, an array or a span.
  template <class Values>
  void send(const std::string& field, int64_t step, const Values& values) {
    send(field, step, values.data(), values.size());
  }

  // Collective. Returns once the run counts, with the epoch from which it does.
  int64_t finish() {
    check(quorra_finish(run_.get()));
    return quorra_epoch(run_.get());
  }
  void abandon(const std::string& reason) { quorra_abandon(run_.get(), reason.c_str()); }

  int64_t id() const { return quorra_run_id(run_.get()); }
  int64_t attempt() const { return quorra_attempt(run_.get()); }
  int64_t cells() const { return quorra_cell_count(run_.get()); }
  int64_t steps() const { return quorra_step_count(run_.get()); }
  std::vector<std::string> fields() const {
    std::vector<std::string> names;
    while (const char* name = quorra_field_name(run_.get(), names.size())) names.push_back(name);
    return names;
  }

 private:
  static void check(quorra_status status) {
    if (status != QUORRA_OK) throw Error(status, quorra_error());
  }

  std::unique_ptr<quorra_run, void (*)(quorra_run*)> run_{nullptr, quorra_detach};
};

}  // namespace quorra

#endif
