#include "coordinator/log/etcd_ledger.h"

#include <fmt/core.h>

#include "coordinator/log/election.h"
#include "coordinator/log/etcd_value.h"

namespace quorra::coordinator {
namespace {

const std::string kHead = "ledger/head";
const std::string kEntries = "ledger/entries/";
const std::string kLarge = "ledger/large/";
constexpr Duration kRetryPause = 50ms;
constexpr uint64_t kPageEntries = 1000;
// A larger excerpt is kept apart and read by itself, so that no page has more than some megabytes.
constexpr size_t kMostBytesInPage = 8 << 10;

using Values = std::map<std::string, std::string>;
// Reads a prefix. It need not call back.
using Read = std::function<void(const std::string& prefix, std::function<void(const Values&)>)>;

// The key of the excerpt that follows `head`, and the prefix of the thousand keys around it.
std::string key_after(const protocol::Head& head) {
  return fmt::format("{}{:020}", kEntries, head.index);
}
std::string page_after(const protocol::Head& head) {
  return fmt::format("{}{:017}", kEntries, head.index / kPageEntries);
}

// Where that excerpt is if it is large. Its key in the page then has this as its value.
std::string large_key(const std::string& key) { return kLarge + key.substr(kEntries.size()); }

std::optional<std::string> lookup(const Values& values, const std::string& key) {
  const auto found = values.find(key);
  return found == values.end() ? std::nullopt : std::optional(found->second);
}

// Merges the excerpts of `page` that are among `values`, from the key `first` on. It stops at
// whatever is damaged or does not attach, which rewrite() then replaces. `done` is told whether it
// has got to the next page.
void merge_page(protocol::Ledger& ledger, const std::string& page,
                const std::shared_ptr<Values>& values, const std::string& first, const Read& read,
                const std::function<void(bool)>& done) {
  for (auto it = values->lower_bound(first); it != values->end(); ++it) {
    const auto& [key, value] = *it;
    if (!key.starts_with(page)) break;
    if (value == large_key(key)) {
      return read(value, [=, &ledger, key = key](const Values& large) {
        // An empty one is as good as damaged.
        (*values)[key] = lookup(large, large_key(key)).value_or("");
        merge_page(ledger, page, values, key, read, done);
      });
    }
    const auto excerpt = from_etcd<protocol::Excerpt>(std::exchange(it->second, {}));
    if (!excerpt || !ledger.merge(*excerpt)) break;
  }
  done(page_after(ledger.head()) > page);
}

void merge_page(protocol::Ledger& ledger, const Values& values, const Read& read,
                const std::function<void(bool)>& done) {
  const std::string page = page_after(ledger.head());
  merge_page(ledger, page, std::make_shared<Values>(values), page, read, done);
}

void clear(protocol::Ledger& ledger) { ledger = protocol::Ledger(ledger.appended().shards()); }

}  // namespace

void LedgerPreview::catch_up(uint64_t published) {
  if (published / kPageEntries <= ledger_.head().index / kPageEntries ||
      std::exchange(reading_, true))
    return;
  const Read read = [this](const std::string& prefix, std::function<void(const Values&)> done) {
    store_.transact({.read_prefixes = {prefix}},
                    lifetime_.guard([this, done](const std::optional<MetaStore::Result>& result) {
                      reading_ = result.has_value();
                      if (result) done(result->values);
                    }));
  };
  read(page_after(ledger_.head()), [=, this](const Values& values) {
    merge_page(ledger_, values, read, [=, this](bool whole) {
      reading_ = false;
      // A page that does not go on from the last means that etcd has been rewritten.
      whole ? catch_up(published) : clear(ledger_);
    });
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
  const std::string page = page_after(ledger.head());
  const Read read = [this](const std::string& prefix, std::function<void(const Values&)> got) {
    transact_until_answered({.read_prefixes = {prefix}},
                            [got](bool, const Values& values) { got(values); });
  };
  transact_until_answered(
      {.read_prefixes = {kHead, page}}, [=, this, &ledger](bool, const Values& values) {
        head_value_ = lookup(values, kHead);
        merge_page(ledger, values, read, [=, this, &ledger](bool whole) {
          if (whole) return read_rest(ledger, done);
          if (head_value_.value_or(to_etcd(protocol::Head{})) == to_etcd(ledger.head()))
            head_ = ledger.head();
          done();
        });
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
  protocol::Head head = excerpt.after;
  for (const protocol::Entry& entry : excerpt.entries)
    head = protocol::Ledger::next_head(head, entry);
  const std::string key = key_after(excerpt.after);
  MetaStore::Transaction transaction{
      .puts = {{keys::kPublished, to_etcd(excerpt.entries.back().published)}}};
  std::string value = to_etcd(excerpt);
  if (value.size() > kMostBytesInPage)
    transaction.puts.push_back({large_key(key), std::exchange(value, large_key(key))});
  transaction.puts.push_back({key, std::move(value)});
  advance(std::move(transaction), head, std::move(done));
}

void EtcdLedger::append(const protocol::Entry& entry, Task done) {
  write({head_.value(), {entry}}, std::move(done));
}

void EtcdLedger::rewrite(const protocol::Ledger& ledger, Task done) {
  if (head_ == ledger.head()) return done();
  const Task go_on = [this, &ledger, done] { rewrite(ledger, done); };
  if (!head_ || !ledger.extends(*head_))
    return advance({.erase_prefixes = {kEntries, kLarge}}, {}, go_on);
  protocol::Excerpt chunk{*head_};
  size_t bytes = 0;
  for (uint64_t index = head_->index + 1; index <= ledger.head().index; ++index) {
    bytes += encode(ledger.entry(index)).size();
    if (bytes > kMostBytesPerWrite && !chunk.entries.empty()) break;
    chunk.entries.push_back(ledger.entry(index));
  }
  write(chunk, go_on);
}

}  // namespace quorra::coordinator
