#include "protocol/ledger/ended_attempts.h"

namespace quorra::protocol {
namespace {

constexpr size_t kWord = sizeof(uint64_t);

uint64_t hash_of(uint64_t key) { return checksum(std::as_bytes(std::span(&key, 1))); }
uint64_t hash_of(RunId run, uint32_t number) { return hash_of(uint64_t{number} << 32 | run); }

auto manner_in(auto& attempt) {
  return std::tie(attempt.owner, attempt.state, attempt.unbuffered, attempt.reason, attempt.counts,
                  attempt.final, attempt.doubtful);
}

}  // namespace

Attempt EndedAttempts::operator[](size_t place) const {
  const Record record = records_[place];
  Attempt attempt{record.run, label_of(record.manner).number, record.token};
  const Bytes manner = bytes_of_manner(record.manner);
  Decoder decoder(ByteView(manner).subspan(kWord));
  std::apply([&](auto&... members) { (decoder.get(members), ...); }, manner_in(attempt));
  return attempt;
}

bool EndedAttempts::is_committed(size_t place) const {
  return label_of(records_[place].manner).committed;
}

std::optional<uint32_t> EndedAttempts::find(Token token) const {
  if (token == 0) return std::nullopt;
  return by_token_.find(hash_of(token), [&](size_t place) {
    return place < size() && records_[place].token == token;
  });
}

std::optional<uint32_t> EndedAttempts::find(RunId run, uint32_t number) const {
  return by_number_.find(hash_of(run, number), [&](size_t place) {
    return place < size() && run_at(place) == run &&
           label_of(records_[place].manner).number == number;
  });
}

void EndedAttempts::push_back(const Attempt& attempt) {
  QUORRA_CHECK(!attempt.open());
  if (by_token_.is_full() || by_number_.is_full()) index_records();
  records_.push_back({attempt.token, attempt.run, manner_of(attempt)});
  index_record(size() - 1);
}

void EndedAttempts::replace(size_t place, const Attempt& attempt) {
  Record record = records_[place];
  QUORRA_CHECK(record.token == attempt.token && find(attempt.run, attempt.number) == place);
  const uint32_t manner = manner_of(attempt);
  if (std::exchange(record.manner, manner) != manner) records_.replace(place, record);
}

Bytes EndedAttempts::bytes_of_manner(size_t manner) const {
  Bytes bytes(label_of(manner).words * kWord);
  for (size_t offset = 0; offset < bytes.size(); offset += kWord) {
    const uint64_t word = manners_[manner++];
    std::memcpy(&bytes[offset], &word, kWord);
  }
  return bytes;
}

uint32_t EndedAttempts::manner_of(const Attempt& attempt) {
  Bytes bytes(kWord);
  bytes.reserve(64 + attempt.owner.size() + attempt.reason.size());
  std::apply([&](const auto&... members) { (Encoder(bytes).put(members), ...); },
             manner_in(attempt));
  const auto words = static_cast<uint32_t>((bytes.size() + kWord - 1) / kWord);
  bytes.resize(words * kWord);
  const Label label{attempt.number, words, attempt.state == Attempt::State::kCommitted};
  std::memcpy(bytes.data(), &label, kWord);

  const uint64_t hash = checksum(bytes);
  const auto is_the_same = [&](size_t manner) {
    Decoder wanted(bytes);
    while (!wanted.rest().empty()) {
      if (manner >= manners_.size() || manners_[manner++] != wanted.next<uint64_t>()) return false;
    }
    return true;
  };
  if (const auto known = by_manner_.find(hash, is_the_same)) return *known;
  if (by_manner_.is_full()) index_manners();
  const size_t manner = manners_.size();
  by_manner_.add(hash, manner);
  for (Decoder rest(bytes); !rest.rest().empty();) manners_.push_back(rest.next<uint64_t>());
  return manner;
}

void EndedAttempts::index_record(size_t place) {
  const Record record = records_[place];
  if (record.token != 0) by_token_.add(hash_of(record.token), place);
  if (const uint32_t number = label_of(record.manner).number)
    by_number_.add(hash_of(record.run, number), place);
}

void EndedAttempts::index_records() {
  by_token_.clear_for(size());
  by_number_.clear_for(size());
  for (size_t place = 0; place < size(); ++place) index_record(place);
}

void EndedAttempts::index_manners() {
  std::vector<uint32_t> manners;
  for (size_t manner = 0; manner < manners_.size(); manner += label_of(manner).words)
    manners.push_back(manner);
  by_manner_.clear_for(manners.size());
  for (const uint32_t manner : manners) by_manner_.add(checksum(bytes_of_manner(manner)), manner);
}

void EndedAttempts::index_all() {
  index_records();
  index_manners();
}

}  // namespace quorra::protocol
