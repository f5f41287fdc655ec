#include "coordinator/log/etcd_ledger.h"

#include <fmt/core.h>

#include "coordinator/log/election.h"
#include "coordinator/log/etcd_value.h"

namespace quorra::coordinator {
namespace {

const std::string kHead = "ledger/head";
const std::string kEntries = "ledger/entries/";
const std::string kLarge = "ledger/large/";
const std::string kSnapshot = "ledger/snapshot";
const std::string kParts = "ledger/parts/";
constexpr Duration kRetryPause = 50ms;
constexpr uint64_t kPageEntries = 100;
// A larger excerpt is kept apart and read by itself, so that no page has more than some megabytes.
constexpr size_t kMostBytesInPage = 8 << 10;
// A still larger one is put there beforehand, without conditions, which etcd parses in half the
// time.
constexpr size_t kMostBytesWithHead = 128 << 10;

constexpr uint64_t kLeastPartBytes = 1000;

using Values = EtcdValues;

struct StoredEntries {
  protocol::Head after;
  std::vector<protocol::Entry> entries;
  QUORRA_FIELDS(after, entries)
};

// Names the parts of an Excerpt that has a snapshot, and no entries. The next is written to the
// other of two shelves, so this one stays whole until it has been replaced.
struct StoredSnapshot {
  uint64_t index = 0;
  uint64_t entry_bytes = 0;  // that it stands for
  bool shelf = false;
  uint32_t parts = 0;
  uint64_t bytes = 0;
  QUORRA_FIELDS(index, entry_bytes, shelf, parts, bytes)
};

StoredSnapshot snapshot_in(const std::optional<std::string>& value) {
  return from_etcd<StoredSnapshot>(value.value_or("")).value_or(StoredSnapshot{});
}

std::string shelf_of(const StoredSnapshot& stored) {
  return fmt::format("{}{:d}/", kParts, stored.shelf);
}
std::string part_of(const StoredSnapshot& stored, uint32_t part) {
  return fmt::format("{}{:010}", shelf_of(stored), part);
}

// The prefixes of the keys that have a number below `index`.
void add_prefixes_below(const std::string& folder, uint64_t index,
                        std::vector<std::string>& prefixes) {
  const std::string digits = fmt::format("{:020}", index);
  for (size_t place = 0; place < digits.size(); ++place) {
    for (char lower = '0'; lower < digits[place]; ++lower)
      prefixes.push_back(folder + digits.substr(0, place) + lower);
  }
}

// The key of the excerpt that follows `head`, and the prefix of the hundred keys around it.
std::string key_after(const protocol::Head& head) {
  return fmt::format("{}{:020}", kEntries, head.index);
}
std::string page_after(const protocol::Head& head) {
  return fmt::format("{}{:018}", kEntries, head.index / kPageEntries);
}

// How the key of that excerpt begins if it is large. Its key in the page has that key as its value.
std::string large_key(const std::string& key) { return kLarge + key.substr(kEntries.size()); }

std::optional<std::string> lookup(const Values& values, const std::string& key) {
  const auto found = values.find(key);
  return found == values.end() ? std::nullopt : std::optional(found->second);
}

// Merges the excerpts of `page` that are among `values`, from the key `first` on. It stops at
// whatever is damaged or does not attach, which rewrite() then replaces. `done` is told whether it
// has got to the next page.
void merge_page(protocol::Ledger& ledger, const std::string& page,
                const std::shared_ptr<Values>& values, const std::string& first,
                const ReadEtcd& read, const std::function<void(bool)>& done) {
  for (auto it = values->lower_bound(first); it != values->end(); ++it) {
    const auto& [key, value] = *it;
    if (!key.starts_with(page)) break;
    if (value.starts_with(large_key(key))) {
      return read({value}, [=, &ledger, key = key, name = value](const Values& large) {
        // An empty one is as good as damaged.
        (*values)[key] = lookup(large, name).value_or("");
        merge_page(ledger, page, values, key, read, done);
      });
    }
    auto stored = from_etcd<StoredEntries>(std::exchange(it->second, {}));
    if (!stored || !ledger.merge({stored->after, std::move(stored->entries)})) break;
  }
  done(page_after(ledger.head()) > page);
}

void merge_snapshot(protocol::Ledger& ledger, const StoredSnapshot& stored, uint32_t part,
                    const std::shared_ptr<std::string>& bytes, const ReadEtcd& read,
                    const std::function<void(bool)>& done) {
  if (part < stored.parts) {
    return read({part_of(stored, part)}, [=, &ledger](const Values& values) {
      *bytes += lookup(values, part_of(stored, part)).value_or("");
      merge_snapshot(ledger, stored, part + 1, bytes, read, done);
    });
  }
  const auto excerpt = from_etcd<protocol::Excerpt>(std::exchange(*bytes, {}));
  done(excerpt && excerpt->after.index == stored.index && ledger.merge(*excerpt));
}

void clear(protocol::Ledger& ledger) { ledger = ledger.empty_like(); }

}  // namespace

void read_on(protocol::Ledger& ledger, const ReadEtcd& read,
             const std::function<void(bool)>& done) {
  const std::string page = page_after(ledger.head());
  read({kSnapshot, page}, [=, &ledger](const Values& values) {
    const StoredSnapshot stored = snapshot_in(lookup(values, kSnapshot));
    const auto or_the_snapshot = [=, &ledger](bool whole) {
      if (whole || stored.index <= ledger.head().index) return done(whole);
      merge_snapshot(ledger, stored, 0, std::make_shared<std::string>(), read, done);
    };
    if (ledger.head().index == 0 && stored.index > 0) return or_the_snapshot(false);
    merge_page(ledger, page, std::make_shared<Values>(values), page, read, or_the_snapshot);
  });
}

void LedgerPreview::catch_up(uint64_t published) {
  if (published / kPageEntries <= ledger_.head().index / kPageEntries ||
      std::exchange(reading_, true))
    return;
  const ReadEtcd read = [this](std::vector<std::string> prefixes,
                               std::function<void(const Values&)> done) {
    store_.transact({.read_prefixes = std::move(prefixes)},
                    lifetime_.guard([this, done](const std::optional<MetaStore::Result>& result) {
                      reading_ = result.has_value();
                      if (result) done(result->values);
                    }));
  };
  read_on(ledger_, read, [=, this](bool whole) {
    reading_ = false;
    // A page that does not go on from the last means that etcd has been rewritten.
    whole ? catch_up(published) : clear(ledger_);
  });
}

void EtcdLedger::transact_until_answered(MetaStore::Transaction transaction,
                                         std::function<void(bool, const Values&)> done) {
  MetaStore::Transaction fenced = transaction;
  fenced.expect.push_back({keys::kLeader, leadership_});
  fenced.read_prefixes.push_back(keys::kLeader);
  fenced.repeatable = true;
  store_.transact(
      std::move(fenced), lifetime_.guard([=, this](const std::optional<MetaStore::Result>& result) {
        if (!result) {
          loop_.after(kRetryPause,
                      lifetime_.guard([=, this] { transact_until_answered(transaction, done); }));
        } else if (lookup(result->values, keys::kLeader) != leadership_) {
          deposed_("its lease has ended");
        } else {
          done(result->succeeded, result->values);
        }
      }));
}

void EtcdLedger::put_until_answered(const MetaStore::Put& put, const Task& done) {
  store_.transact({.puts = {put}, .repeatable = true},
                  lifetime_.guard([=, this](const std::optional<MetaStore::Result>& result) {
                    if (result) return done();
                    loop_.after(kRetryPause,
                                lifetime_.guard([=, this] { put_until_answered(put, done); }));
                  }));
}

void EtcdLedger::confirm(Task done) {
  transact_until_answered({}, [done](bool, const Values&) { done(); });
}

void EtcdLedger::load(protocol::Ledger& ledger, Task done) {
  read_rest(ledger, [this, &ledger, done, previewed = ledger.head().index > 0] {
    if (head_ || !previewed) return done();
    clear(ledger);
    read_rest(ledger, done);
  });
}

// A page at a time: etcd cannot list a long study's entries before the request times out.
void EtcdLedger::read_rest(protocol::Ledger& ledger, Task done) {
  const ReadEtcd read = [this](std::vector<std::string> prefixes,
                               std::function<void(const Values&)> got) {
    if (prefixes.front() != kSnapshot) prefixes.push_back(kSnapshot);
    prefixes.push_back(kHead);
    transact_until_answered({.read_prefixes = std::move(prefixes)},
                            [this, got](bool, const Values& values) {
                              head_value_ = lookup(values, kHead);
                              snapshot_value_ = lookup(values, kSnapshot);
                              got(values);
                            });
  };
  read_on(ledger, read, [=, this, &ledger](bool whole) {
    if (whole) return read_rest(ledger, done);
    if (head_value_.value_or(to_etcd(protocol::Head{})) == to_etcd(ledger.head()))
      head_ = ledger.head();
    done();
  });
}

void EtcdLedger::advance(MetaStore::Transaction transaction, const protocol::Head& head,
                         Task done) {
  const std::string value = to_etcd(head);
  transaction.expect.push_back({kHead, head_value_});
  transaction.puts.push_back({kHead, value});
  transaction.read_prefixes.push_back(kHead);
  transact_until_answered(std::move(transaction), [=, this](bool, const Values& values) {
    // The head is right if this try succeeded, or an earlier one whose answer was lost.
    if (lookup(values, kHead) != value) return deposed_("etcd's ledger has gone backwards");
    head_value_ = value;
    head_ = head;
    done();
  });
}

void EtcdLedger::write(const protocol::Excerpt& excerpt, Task done) {
  const std::string key = key_after(excerpt.after);
  MetaStore::Transaction transaction{
      .puts = {{keys::kPublished, to_etcd(excerpt.entries.back().published)}}};
  std::string value = to_etcd(StoredEntries{excerpt.after, excerpt.entries});
  if (value.size() > kMostBytesWithHead) {
    // Its checksum is in its name, so that a deposed leader can put nothing else in its place.
    const std::string name = fmt::format("{}/{:016x}", large_key(key), checksum(bytes_of(value)));
    transaction.puts.push_back({key, name});
    return put_until_answered({name, std::move(value)}, [=, this, head = excerpt.head()] {
      advance(transaction, head, done);
    });
  }
  if (value.size() > kMostBytesInPage)
    transaction.puts.push_back({large_key(key), std::exchange(value, large_key(key))});
  transaction.puts.push_back({key, std::move(value)});
  advance(std::move(transaction), excerpt.head(), std::move(done));
}

void EtcdLedger::append(const protocol::Entry& entry, Task done) {
  write({head_.value(), {entry}}, std::move(done));
}

void EtcdLedger::rewrite(const protocol::Ledger& ledger, Task done) {
  if (head_ == ledger.head()) return done();
  const Task go_on = [this, &ledger, done] { rewrite(ledger, done); };
  if (!head_ || !ledger.extends(*head_)) {
    snapshot_value_.reset();
    return advance({.erase_prefixes = {kEntries, kLarge, kSnapshot, kParts}}, {}, go_on);
  }
  protocol::Excerpt rest = ledger.excerpt_after(*head_);
  if (rest.snapshot) {
    const auto commit = [this, head = rest.after](MetaStore::Transaction transaction, Task then) {
      transaction.puts.push_back({keys::kPublished, to_etcd(head.index)});
      advance(std::move(transaction), head, std::move(then));
    };
    return write_snapshot(ledger, commit, go_on);
  }
  size_t count = 0;
  for (size_t bytes = 0; count < rest.entries.size(); ++count) {
    bytes += encode(rest.entries[count]).size();
    if (bytes > kMostBytesPerWrite && count > 0) break;
  }
  rest.entries.resize(count);
  write(rest, go_on);
}

// The entries since the last snapshot stay, so that a standby which has that one needs no other.
void EtcdLedger::condense_if_due(const protocol::Ledger& ledger) {
  if (condensing_) return;
  const StoredSnapshot last = snapshot_in(snapshot_value_);
  if (!ledger.is_worth_condensing(last.bytes, ledger.published_bytes() - last.entry_bytes)) return;
  condensing_ = true;
  const auto commit = [this, last](MetaStore::Transaction transaction, const Task& then) {
    add_prefixes_below(kEntries, last.index, transaction.erase_prefixes);
    transaction.read_prefixes = {kSnapshot};
    const std::string value = transaction.puts.front().value;
    transact_until_answered(std::move(transaction), [=, this](bool, const Values& values) {
      lookup(values, kSnapshot) == value ? then() : deposed_("etcd's ledger has gone backwards");
    });
  };
  write_snapshot(ledger, commit, [this, last] {
    MetaStore::Transaction sweep{.expect = {{kSnapshot, snapshot_value_}}};
    add_prefixes_below(kLarge, last.index, sweep.erase_prefixes);
    transact_until_answered(std::move(sweep), [this](bool, const Values&) { condensing_ = false; });
  });
}

void EtcdLedger::write_snapshot(const protocol::Ledger& ledger,
                                std::function<void(MetaStore::Transaction, Task)> commit,
                                Task done) {
  protocol::Excerpt excerpt = ledger.condensed();
  excerpt.entries.clear();
  const std::string bytes = to_etcd(excerpt);
  const StoredSnapshot last = snapshot_in(snapshot_value_);
  StoredSnapshot next{excerpt.after.index, ledger.published_bytes(), !last.shelf, 0, bytes.size()};
  const size_t part_bytes = std::clamp(ledger.log_bytes(), kLeastPartBytes, kMostBytesPerWrite);
  const auto parts = std::make_shared<std::deque<MetaStore::Put>>();
  for (size_t offset = 0; offset < bytes.size(); offset += part_bytes)
    parts->push_back({part_of(next, next.parts++), bytes.substr(offset, part_bytes)});
  write_parts(parts, [=, this, value = to_etcd(next)] {
    commit({.expect = {{kSnapshot, snapshot_value_}},
            .erase_prefixes = {shelf_of(last)},
            .puts = {{kSnapshot, value}}},
           [=, this] {
             snapshot_value_ = value;
             done();
           });
  });
}

// Each expects the snapshot that is in force, so that a late copy of it can spoil no later one.
void EtcdLedger::write_parts(std::shared_ptr<std::deque<MetaStore::Put>> parts, Task done) {
  if (parts->empty()) return done();
  transact_until_answered({.expect = {{kSnapshot, snapshot_value_}}, .puts = {parts->front()}},
                          [=, this](bool, const Values&) {
                            parts->pop_front();
                            write_parts(parts, done);
                          });
}

}  // namespace quorra::coordinator
