#include "estimator/moments/regression.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "estimator/moments/regressor.h"
#include "platform/base/errors.h"

namespace quorra::estimator {
namespace {

// A term adds nothing if earlier ones leave less than this of its variance. Sums are floats.
constexpr double kLeastPivot = 1e-6;
// Each test below would fail by chance less than once in 10,000 samples, and forgives a further
// share of this much, so that a large study is not warned of what cannot matter.
constexpr double kChanceInOneInput = 28, kChanceInPair = 80, kHarmless = 0.01;
// The same, for two inputs' first terms alone, and for one input's terms against a column's ranks.
constexpr double kChanceInRanks = 20, kChanceInColumn = 36;

class Matrix {
 public:
  explicit Matrix(size_t size) : size_(size), entries_(size * size) {}
  size_t size() const { return size_; }
  double& operator()(size_t row, size_t column) { return entries_[row * size_ + column]; }
  double operator()(size_t row, size_t column) const { return entries_[row * size_ + column]; }
  const std::vector<double>& entries() const { return entries_; }

 private:
  size_t size_;
  std::vector<double> entries_;
};

struct Scatter {
  std::vector<double> means;
  Matrix covariance;
};

Scatter scatter_of(const TermSums& sums) {
  const size_t terms = sums.terms.size();
  Scatter scatter{sums.terms, Matrix(terms)};
  auto& [means, covariance] = scatter;
  for (size_t a = 0; a < terms; ++a) {
    means[a] /= sums.runs;
    for (size_t b = 0; b <= a; ++b) {
      covariance(a, b) = covariance(b, a) =
          sums.products[a * terms + b] / sums.runs - means[a] * means[b];
    }
  }
  return scatter;
}

// The rows that Gram and Schmidt would give, with zeros for a term that earlier ones explain. It is
// the inverse of Cholesky's factor.
Matrix orthonormal_rows(const Matrix& covariance) {
  const size_t size = covariance.size();
  Matrix rows(size);
  for (size_t next = 0; next < size; ++next) {
    rows(next, next) = 1;
    double left = covariance(next, next);
    for (size_t row = 0; row < next; ++row) {
      double along = 0;
      for (size_t k = 0; k <= row; ++k) along += rows(row, k) * covariance(k, next);
      for (size_t k = 0; k <= row; ++k) rows(next, k) -= along * rows(row, k);
      left -= along * along;
    }
    const double scale = left > kLeastPivot ? 1 / std::sqrt(left) : 0;
    for (size_t k = 0; k <= next; ++k) rows(next, k) *= scale;
  }
  return rows;
}

// a times b's transpose.
Matrix times_transposed(const Matrix& a, const Matrix& b) {
  Matrix product(a.size());
  for (size_t row = 0; row < a.size(); ++row) {
    for (size_t column = 0; column < a.size(); ++column) {
      for (size_t k = 0; k < a.size(); ++k) product(row, column) += a(row, k) * b(column, k);
    }
  }
  return product;
}

Scatter population_of(const TermSums& table) {
  if (table.runs > 0) return scatter_of(table);
  Scatter even{std::vector<double>(kDegree), Matrix(kDegree)};
  for (size_t k = 0; k < kDegree; ++k) even.covariance(k, k) = 1;
  return even;
}

// The sum of the squared correlations between two inputs' terms, up to this degree.
double likeness(const Matrix& covariance, size_t one, size_t other, size_t degree) {
  double sum = 0;
  for (size_t a = one * kDegree; a < one * kDegree + degree; ++a) {
    for (size_t b = other * kDegree; b < other * kDegree + degree; ++b) {
      const double variances = covariance(a, a) * covariance(b, b);
      if (variances > kLeastPivot) sum += covariance(a, b) * covariance(a, b) / variances;
    }
  }
  return sum;
}

// The part of a matrix of all terms that is of one input's, times a factor.
Matrix own_block(std::span<const double> matrix, size_t inputs, size_t input, double factor) {
  Matrix block(kDegree);
  for (size_t a = 0; a < kDegree; ++a) {
    const auto row = matrix.subspan(((input * kDegree + a) * inputs + input) * kDegree);
    for (size_t b = 0; b < kDegree; ++b) block(a, b) = factor * row[b];
  }
  return block;
}

using Terms = std::array<double, kDegree>;

// One input's terms, made orthonormal over its distribution.
class OrthonormalTerms {
 public:
  explicit OrthonormalTerms(const TermSums& table)
      : population_(population_of(table)), rows_(orthonormal_rows(population_.covariance)) {}

  const Matrix& rows() const { return rows_; }

  template <class Number>
  Terms of(const Number* polynomials) const {
    Terms terms{};
    for (size_t a = 0; a < kDegree; ++a) {
      for (size_t b = 0; b <= a; ++b)
        terms[a] += rows_(a, b) * (polynomials[b] - population_.means[b]);
    }
    return terms;
  }
  Terms at(Quantile quantile) const { return of(polynomials_at(quantile).data()); }

 private:
  Scatter population_;
  Matrix rows_;
};

double squared_length(const Terms& terms) {
  return std::inner_product(terms.begin(), terms.end(), terms.begin(), 0.0);
}

// Half a row beyond a table's outermost ranks. Further from a value that many rows share, the
// polynomials would mean nothing.
std::array<Quantile, 2> ends_of(std::span<const Quantile> table) {
  constexpr int kHighest = std::numeric_limits<Quantile>::max();
  if (table.empty()) return {0, kHighest};
  const int half_row = int(kHighest / (2 * table.size()));
  const auto [low, high] = std::ranges::minmax(table);
  return {Quantile(std::max(low - half_row, 0)), Quantile(std::min(high + half_row, kHighest))};
}

// Of an input's terms in each row, with a column's ranks.
Terms correlations(std::span<const Terms> rows, std::span<const Quantile> column) {
  QUORRA_CHECK(rows.size() == column.size());
  const auto count = double(rows.size());
  const double mean = std::accumulate(column.begin(), column.end(), 0.0) / count;
  Terms sums{};
  double squares = 0;
  for (size_t row = 0; row < rows.size(); ++row) {
    const double rank = column[row] - mean;
    for (size_t a = 0; a < kDegree; ++a) sums[a] += rows[row][a] * rank;
    squares += rank * rank;
  }
  for (double& sum : sums) sum = squares > 0 ? sum / std::sqrt(squares * count) : 0;
  return sums;
}

template <class Numbers>
void append(std::vector<double>& to, const Numbers& more) {
  to.insert(to.end(), more.begin(), more.end());
}

std::vector<double> inverse_of(const Matrix& covariance, double runs) {
  const Matrix rows = orthonormal_rows(covariance);
  Matrix inverse(rows.size());
  for (size_t a = 0; a < rows.size(); ++a) {
    for (size_t b = 0; b < rows.size(); ++b) {
      for (size_t k = 0; k < rows.size(); ++k) inverse(a, b) += rows(k, a) * rows(k, b) / runs;
    }
  }
  return inverse.entries();
}

}  // namespace

std::array<float, kDegree> polynomials_at(Quantile quantile) {
  const double x = (quantile + 0.5) * 0x1p-15 - 1;
  std::array<float, kDegree> values;
  double before = 1, now = x;
  for (size_t degree = 1; degree <= kDegree; ++degree) {
    const auto n = double(degree);
    values[degree - 1] = float(now * std::sqrt(2 * n + 1));
    const double next = ((2 * n + 1) * x * now - n * before) / (n + 1);
    before = now, now = next;
  }
  return values;
}

bool Regression::fits(size_t inputs) const {
  const size_t terms = inputs * kDegree;
  return inverse.empty() || (means.size() == terms && orthonormal.size() == terms * kDegree &&
                             inverse.size() == terms * terms && ends.size() == 2 * terms &&
                             confounding.size() == inputs && alone.size() == beyond_others.size() &&
                             (alone.empty() || alone.size() == terms * kDegree));
}

TermSums::TermSums(size_t inputs)
    : terms(inputs * kDegree), products(terms.size() * terms.size()) {}

void TermSums::add(std::span<const Quantile> quantiles) {
  std::array<double, kMostInputs * kDegree> row{};
  for (size_t i = 0; i < quantiles.size(); ++i) {
    std::ranges::copy(polynomials_at(quantiles[i]), &row[i * kDegree]);
  }
  for (size_t a = 0; a < terms.size(); ++a) {
    terms[a] += row[a];
    for (size_t b = 0; b <= a; ++b) products[a * terms.size() + b] += row[a] * row[b];
  }
  ++runs;
}

Regressor::Regressor(std::span<const std::vector<Quantile>> tables,
                     std::span<const std::vector<Quantile>> columns)
    : counted_(tables.size()) {
  for (size_t i = 0; i < tables.size(); ++i) {
    TermSums& sums = tables_.emplace_back(1);
    for (const Quantile& row : tables[i]) sums.add({&row, 1});
    const OrthonormalTerms terms(sums);
    append(fixed_.regression.orthonormal, terms.rows().entries());
    for (const Quantile end : ends_of(tables[i])) append(fixed_.regression.ends, terms.at(end));

    std::vector<Terms> rows;
    for (const Quantile row : tables[i]) rows.push_back(terms.at(row));
    double strongest = 0;  // squared
    for (size_t column = 0; !rows.empty() && column < columns.size(); ++column) {
      if (columns[column].empty()) continue;
      const Terms found = correlations(rows, columns[column]);
      const double linear = found[0] * found[0];
      const double beyond_chance = squared_length(found) - kChanceInColumn / sums.runs;
      strongest = std::max({strongest, linear, beyond_chance});
      if (std::max(linear - kChanceInRanks / sums.runs, beyond_chance) > kHarmless) {
        fixed_.confounded.emplace_back(i, column);
      }
    }
    fixed_.regression.confounding.push_back(std::sqrt(strongest));
  }
}

Regressed Regressor::regress() const {
  const uint32_t runs = counted_.runs;
  const size_t inputs = tables_.size();
  if (runs < fewest_runs_for(inputs)) return {{.runs = runs}};
  const Scatter sample = scatter_of(counted_);
  Regressed result = fixed_;
  Regression& regression = result.regression;
  regression.runs = runs;
  regression.means = sample.means;

  Matrix combined(sample.means.size());
  for (size_t i = 0; i < inputs; ++i) {
    const OrthonormalTerms terms(tables_[i]);
    for (size_t a = 0; a < kDegree; ++a) {
      for (size_t b = 0; b < kDegree; ++b) {
        combined(i * kDegree + a, i * kDegree + b) = terms.rows()(a, b);
      }
    }
    const double shift = squared_length(terms.of(&sample.means[i * kDegree]));
    if (shift > kChanceInOneInput / runs + kHarmless) result.unfairly_sampled.push_back(i);
  }
  const Matrix covariance =
      times_transposed(times_transposed(combined, sample.covariance), combined);
  regression.inverse = inverse_of(covariance, runs);
  for (size_t one = 0; one < inputs; ++one) {
    for (size_t other = one + 1; other < inputs; ++other) {
      if (likeness(covariance, one, other, 1) > kChanceInRanks / runs + kHarmless ||
          likeness(covariance, one, other, kDegree) > kChanceInPair / runs + kHarmless) {
        result.dependent.emplace_back(one, other);
      }
    }
  }
  if (std::ranges::count_if(tables_, [](const TermSums& table) { return table.runs > 0; }) > 1) {
    for (size_t i = 0; i < inputs; ++i) {
      append(regression.alone, inverse_of(own_block(covariance.entries(), inputs, i, 1), runs));
      append(regression.beyond_others,
             inverse_of(own_block(regression.inverse, inputs, i, runs), 1.0 / runs));
    }
  }
  return result;
}

}  // namespace quorra::estimator
