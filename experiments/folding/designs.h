// Three ways for a primary to take its slabs through an epoch, on one thread and without a disk or
// a network. journal/beside-or-in-place.md and journal/fold-or-classify.md have the results.
#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json.hpp>

#include "estimator/estimator.h"

namespace quorra::experiment {

struct Share {
  std::unique_ptr<const estimator::Estimator> estimator;
  std::vector<estimator::Slab> slabs;
  uint32_t planned_runs = 0;
};

// CPU seconds of this thread.
double timed(const std::function<void()>& work);

class Design {
 public:
  explicit Design(const Share& share);
  virtual ~Design() = default;

  // One slab of the next epoch's `index`-th run has just been received.
  void arrive(size_t slab, size_t index, std::span<const float> values);
  // Takes every slab through an epoch of that many runs. With `fail_first`, a first proposal fails.
  void commit(uint32_t runs, bool fail_first);
  nlohmann::ordered_json figures() const;

 protected:
  struct Part {
    estimator::Slab slab;
    Buffer state;
    std::vector<Bytes> values;  // by run
    Bytes codes;
  };

  // These four return the seconds that count.
  virtual double receive(Part&, size_t, std::span<const float>) { return 0; }
  virtual double prepare(Part& part, uint32_t runs) = 0;
  virtual double abort(Part&) { return 0; }
  virtual double decide(Part& part, uint32_t runs) = 0;
  virtual size_t staged_bytes(const Part& part, size_t index) const;
  // Beside one state and the staging.
  virtual size_t extra_bytes() const = 0;
  virtual void add_figures(nlohmann::ordered_json&) const {}

  Buffer allocate_state(const estimator::Slab& slab) const;
  MutableBytes at(const Part& part, const Buffer& state, uint32_t runs) const;
  void fold(Part& part, uint32_t runs, const Buffer& after) const;
  size_t state_bytes() const;
  size_t index_of(const Part& part) const { return &part - parts_.data(); }

  const Share& share_;
  std::vector<Part> parts_;
  uint32_t done_ = 0;

 private:
  double arrival_s_ = 0;
  double staged_bytes_ = 0;
  std::vector<double> epoch_s_;
  std::vector<double> abort_s_;
};

// "beside", which is what 0.2.0 does, "in-place" or "on-arrival".
std::unique_ptr<Design> make_design(std::string_view name, const Share& share);

}  // namespace quorra::experiment
