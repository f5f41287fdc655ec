#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "platform/env/loop.h"

namespace quorra::inline platform {

// The part of etcd that Quorra uses. Keys are private to the study, and values are any bytes.
//
// Every callback is called exactly once, within a few seconds. Nothing (nullopt) means that there
// was no answer: the request may have taken effect, or may yet. The store is linearizable while its
// members keep their disks; but it can also lose data, so no answer's correctness may depend on it
// alone.
class MetaStore {
 public:
  using Lease = int64_t;

  struct Expectation {
    std::string key;
    std::optional<std::string> value;  // nothing: the key must be absent
  };
  struct Put {
    std::string key;
    std::string value;
    Lease lease = 0;  // if set, the key goes when the lease ends; a lapsed lease gets no answer
  };
  // If every expectation holds, erases and puts (never the same key). Then, either way, reads.
  // At most 100 operations and 1 MB.
  struct Transaction {
    std::vector<Expectation> expect;
    std::vector<std::string> erase_prefixes;
    std::vector<Put> puts;
    std::vector<std::string> read_prefixes;
    // A slow one may be sent again, so `succeeded` may be false because an earlier copy did.
    bool repeatable = false;
  };
  struct Result {
    bool succeeded = false;
    std::map<std::string, std::string> values;
  };

  virtual ~MetaStore() = default;
  virtual void transact(Transaction transaction,
                        std::function<void(std::optional<Result>)> done) = 0;
  virtual void grant_lease(Duration lifetime, std::function<void(std::optional<Lease>)> done) = 0;
  // False: the lease has lapsed.
  virtual void renew_lease(Lease lease, std::function<void(std::optional<bool>)> done) = 0;
};

}  // namespace quorra::inline platform
