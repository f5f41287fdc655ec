#pragma once

#include <deque>
#include <functional>
#include <string>

#include "platform/env/meta_store.h"
#include "protocol/ledger/ledger.h"

namespace quorra::coordinator {

using EtcdValues = std::map<std::string, std::string>;

// The ledger's copy in etcd, as one leader sees it. Every change of the ledger is conditional on
// the leader key still being this leader's, and is repeated until it is answered. If that key, or
// the ledger's head, turns out to have changed, `deposed` is called instead of `done`. One write at
// a time.
class EtcdLedger {
 public:
  // Leaves room in etcd's requests for the encoding.
  static constexpr size_t kMostBytesPerWrite = 600 << 10;

  EtcdLedger(Loop& loop, MetaStore& store, std::string leadership,
             std::function<void(const std::string& why)> deposed)
      : loop_(loop),
        store_(store),
        leadership_(std::move(leadership)),
        deposed_(std::move(deposed)) {}

  // Reads etcd's copy into `ledger`. Entries that are in it already are not read again, provided
  // that the hash in etcd's head confirms them.
  void load(protocol::Ledger& ledger, Task done);
  // Makes etcd's copy equal to `ledger`, which must not change meanwhile.
  void rewrite(const protocol::Ledger& ledger, Task done);
  void append(const protocol::Entry& entry, Task done);
  // Stores a snapshot if one is due, and erases the entries that the last one stood for. This goes
  // on beside other writes. An entry from append() must have been published.
  void condense_if_due(const protocol::Ledger& ledger);
  // Checks that the leadership held at some moment after this call.
  void confirm(Task done);

 private:
  void read_rest(protocol::Ledger& ledger, Task done);
  void transact_until_answered(MetaStore::Transaction transaction,
                               std::function<void(bool, const EtcdValues&)> done);
  void put_until_answered(const MetaStore::Put& put, const Task& done);
  // Moves the head key from its present value to `head`, along with the rest of the transaction.
  void advance(MetaStore::Transaction transaction, const protocol::Head& head, Task done);
  void write(const protocol::Excerpt& excerpt, Task done);
  // Writes the parts of a snapshot. `commit` is given a transaction that puts it in force.
  void write_snapshot(const protocol::Ledger& ledger,
                      std::function<void(MetaStore::Transaction, Task done)> commit, Task done);
  void write_parts(std::shared_ptr<std::deque<MetaStore::Put>> parts, Task done);

  Loop& loop_;
  MetaStore& store_;
  const std::string leadership_;
  std::function<void(const std::string&)> deposed_;
  std::optional<std::string> head_value_;
  std::optional<protocol::Head> head_;  // nothing, if etcd's entries do not add up to its head key
  std::optional<std::string> snapshot_value_;
  bool condensing_ = false;
  Lifetime lifetime_;
};

// Reads some prefixes. It need not call back.
using ReadEtcd = std::function<void(std::vector<std::string> prefixes,
                                    std::function<void(const EtcdValues&)> done)>;

// Brings `ledger` on by the next page of etcd's entries, or else by its snapshot. `done` is told
// whether there may be more.
void read_on(protocol::Ledger& ledger, const ReadEtcd& read, const std::function<void(bool)>& done);

// A standby's advance reading of the ledger, so that a takeover reads only the last page or two,
// however long the study. What it has read may be out of date: EtcdLedger::load() checks it.
class LedgerPreview {
 public:
  LedgerPreview(MetaStore& store, uint32_t shards, uint64_t log_bytes)
      : store_(store), ledger_(shards, log_bytes) {}

  // Call now and then. It reads each page once, when that has been published whole.
  void catch_up(uint64_t published);
  protocol::Ledger take() && { return std::move(ledger_); }

 private:
  MetaStore& store_;
  protocol::Ledger ledger_;
  bool reading_ = false;
  Lifetime lifetime_;
};

}  // namespace quorra::coordinator
