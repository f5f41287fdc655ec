#pragma once

#include <set>

#include "api/service/call.h"
#include "api/service/gatherer.h"
#include "api/service/manifest.h"
#include "study/caveats.h"

namespace quorra::api {

// One published epoch.
struct Snapshot {
  Epoch epoch = 0;
  ProposalId proposal = 0;
  Manifest manifest;
  bool recent = false;  // ranks may still have it in memory
  std::set<uint32_t> rounded_fields;
  Uncounted uncounted;
  // As they are now, since they belong to no epoch.
  std::shared_ptr<const study::Weights> weights = std::make_shared<study::Weights>();

  // The members that tell an answer's reader what it reflects.
  Json describe() const {
    Json members = {{"epoch", epoch},
                    {"runs", manifest.size()},
                    {"manifest_digest", manifest.digest()},
                    {"uncounted_runs", uncounted.all}};
    if (!weights->empty())
      members.update({{"weights_digest", weights->digest}, {"withdrawn", weights->withdrawn}});
    return members;
  }
  // Those, and any `warning` about the fields of these names, or about all if none is given.
  Json describe(const study::Layout& layout, const std::vector<std::string>& fields = {}) const {
    Json members = describe();
    const double missing = study::most_missing_rate(layout, *weights, manifest);
    if (std::string warning = study::caveats(layout, *weights, fields, missing); !warning.empty())
      members["warning"] = std::move(warning);
    return members;
  }
  // The text of an answer that has those members.
  std::string text_of(const Json& answer, bool with_manifest) const {
    return (with_manifest ? text_with_runs(answer, "manifest", manifest)
                          : http::json_text(answer)) +
           "\n";
  }
};

// A request that is answered by gathering from the ranks. It is used for one snapshot, and its
// methods are called in the order below.
class Query {
 public:
  virtual ~Query() = default;

  virtual std::string content_type() const { return "application/json"; }
  // Whatever its answer depends on that is neither in the request nor in the epoch.
  virtual std::string premises() const { return ""; }
  // Whether a rank keeps the epoch's state in memory until it has answered.
  virtual bool holds_states() const { return true; }
  // The most memory that it will need. Throws http::Error if that is unreasonable.
  virtual size_t memory(const Snapshot& snapshot) const = 0;
  // The Reads to send, which are called its parts. The snapshot outlives the query.
  virtual std::vector<wire::Read> plan(const Snapshot& snapshot) = 0;
  // As in Gatherer::Job.
  virtual void take(size_t part, size_t step_index, ByteView answer) = 0;
  // Once every part has been taken. Any further parts, which are numbered from 0 again.
  virtual std::vector<wire::Read> plan_again() { return {}; }
  // The body. Runs off the loop, so it may take its time.
  virtual Buffer finish() = 0;
};

constexpr size_t kMostAnswerBytes = size_t{512} << 20;

inline Buffer json_body(const Json& value) {
  return Buffer::copy_of(bytes_of(http::json_response(value).text));
}

}  // namespace quorra::api
