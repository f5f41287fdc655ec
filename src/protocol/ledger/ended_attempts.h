#pragma once

#include <string>

#include "protocol/ledger/shared_list.h"
#include "study/ids.h"

namespace quorra::protocol {

struct Attempt {
  enum class State : uint8_t { kClaimed, kLive, kCommitted, kFenced };

  RunId run = 0;
  uint32_t number = 0;  // from 1; 0 for a solver that was never admitted
  Token token = 0;      // 0 until a solver attaches
  std::string owner;    // from the Claim, if there was one
  State state = State::kClaimed;
  bool unbuffered = false;
  Epoch epoch = 0;        // when committed
  std::string reason;     // when fenced
  bool counts = false;    // when fenced: against max_attempts
  bool final = false;     // when fenced: its run was given up, whatever attempts it had left
  bool doubtful = false;  // when fenced: see Fence
  bool operator==(const Attempt&) const = default;
  QUORRA_FIELDS(run, number, token, owner, state, unbuffered, epoch, reason, counts, final,
                doubtful)

  bool open() const { return state == State::kClaimed || state == State::kLive; }
};

// Attempts in the order in which they ended, without their epochs. Each takes 16 bytes: its token,
// its run, and the number of its **manner**. That is all the rest, and is stored once, however many
// attempts have it. Copies share nearly all their memory, and must stay on one thread.
class EndedAttempts {
 public:
  size_t size() const { return records_.size(); }
  Attempt operator[](size_t place) const;
  // Quicker than that.
  RunId run_at(size_t place) const { return records_[place].run; }
  bool is_committed(size_t place) const;

  std::optional<uint32_t> find(Token token) const;
  std::optional<uint32_t> find(RunId run, uint32_t number) const;  // from 1

  void push_back(const Attempt& attempt);
  // It must keep its run, number and token.
  void replace(size_t place, const Attempt& attempt);

  QUORRA_FIELDS(records_, manners_)
  // Call after those have been decoded.
  void index_all();

 private:
  struct Record {
    Token token = 0;
    RunId run = 0;
    uint32_t manner = 0;  // where it begins
  };
  // A manner's first word. Its encoding follows, filled up with zeros.
  struct Label {
    uint32_t number = 0;
    uint32_t words : 31 = 0;  // this one too
    uint32_t committed : 1 = 0;
  };

  Label label_of(size_t manner) const { return std::bit_cast<Label>(manners_[manner]); }
  Bytes bytes_of_manner(size_t manner) const;
  uint32_t manner_of(const Attempt& attempt);
  void index_record(size_t place);
  void index_records();
  void index_manners();

  SharedList<Record> records_;
  SharedList<uint64_t> manners_;
  SharedIndex by_token_;
  SharedIndex by_number_;
  SharedIndex by_manner_;
};

}  // namespace quorra::protocol
