#pragma once

#include <memory>
#include <span>

#include "api/service/call.h"

namespace quorra::api {

// One epoch's runs, in order. Immutable, so any thread may read it, and cheap to copy.
class Manifest : public std::span<const RunId> {
 public:
  Manifest() = default;
  explicit Manifest(const std::vector<RunId>& runs);

  // Names it in answers: the CRC-32 of its ids, each as four little-endian bytes.
  uint32_t digest() const { return digest_; }

 private:
  friend class Manifests;
  Manifest(std::shared_ptr<const std::vector<RunId>> storage, size_t runs, uint32_t digest)
      : span(storage->data(), runs), storage_(std::move(storage)), digest_(digest) {}

  std::shared_ptr<const void> storage_;
  uint32_t digest_ = 0;
};

// The runs that a manifest lacks, and for which its confidence intervals allow.
struct Uncounted {
  uint32_t all = 0;
  std::vector<uint32_t> by_scenario;
};

// Makes one study's manifests. They share their memory, so only new runs cost time.
class Manifests {
 public:
  // Of any two lists that it is given, the longer must begin with the shorter.
  Manifest of(std::span<const RunId> runs);

 private:
  // Others read it while it grows, so it is replaced whenever it would have to move.
  std::shared_ptr<std::vector<RunId>> longest_ = std::make_shared<std::vector<RunId>>();
  std::vector<uint32_t> digests_ = {0};  // at evenly spaced lengths
};

// Whether the answer is to list its manifest, and not only to name it. Throws a 400.
bool wants_whole_manifest(const Call& call);

// The text of `object`, which is not empty, with one more member. As part of a Json, the list would
// take over ten times as long.
std::string text_with_runs(const Json& object, std::string_view name, std::span<const RunId> runs);

}  // namespace quorra::api
