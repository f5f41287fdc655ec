! The solver's interface for Fortran 2018. Each procedure has the contract of its namesake in
! quorra.h. Cell ids and steps count from 0, as in every other language. If `status` is left out,
! a failure prints its message and stops the program, as Fortran's own statements do.
module quorra
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: error_unit
  implicit none
  private
  public :: quorra_error

  integer, parameter, public :: quorra_ok = 0, quorra_bad_input = 1, quorra_refused = 2, &
                                quorra_abandoned = 3, quorra_unknown = 4, quorra_failed = 5

  type, public :: quorra_run
    type(c_ptr), private :: handle = c_null_ptr
    ! Set by attach, but for `epoch`, which is set by finish.
    integer(c_int64_t) :: id = -1, attempt = 0, cells = 0, epoch = 0
    integer :: steps = 0
  contains
    procedure, private :: attach_64, attach_32, place_64, place_32, send_64, send_32
    procedure, private :: send_at_64, send_at_32
    generic :: attach => attach_64, attach_32
    generic :: attach_place => place_64, place_32
    generic :: send => send_64, send_32
    generic :: send_at => send_at_64, send_at_32
    procedure, private :: ends_at_step, ends_at_time
    procedure, private :: footprint_64, footprint_32
    generic :: declare_footprint => footprint_64, footprint_32
    generic :: ends_at => ends_at_step, ends_at_time
    procedure :: finish, abandon, detach, field_steps, field_cells, step_times, save, resume
  end type

  ! Where an array's values lie. Only their addresses can be believed, because gfortran takes some
  ! arrays for contiguous that are not.
  type, bind(c) :: row
    integer(c_int) :: dimensions, width
    integer(c_size_t) :: count = 0
    type(c_ptr) :: first = c_null_ptr, last = c_null_ptr
  end type

  abstract interface
    integer(c_int64_t) function c_getter(handle) bind(c)
      import
      type(c_ptr), value :: handle
    end function
    integer(c_int64_t) function c_field_getter(handle, field) bind(c)
      import
      type(c_ptr), value :: handle
      character(kind=c_char), intent(in) :: field(*)
    end function
  end interface
  procedure(c_getter), bind(c, name="quorra_run_id") :: c_run_id
  procedure(c_getter), bind(c, name="quorra_attempt") :: c_attempt
  procedure(c_getter), bind(c, name="quorra_epoch") :: c_epoch
  procedure(c_getter), bind(c, name="quorra_cell_count") :: c_cell_count
  procedure(c_getter), bind(c, name="quorra_step_count") :: c_step_count
  procedure(c_field_getter), bind(c, name="quorra_field_steps") :: c_field_steps
  procedure(c_field_getter), bind(c, name="quorra_field_cells") :: c_field_cells

  interface
    integer(c_int) function c_attach(comm, dir, run, cell_ids, count, centres, axes, handle) &
      bind(c, name="quorra_fortran_attach")
      import
      type(c_ptr), value :: comm, dir, centres
      integer(c_int64_t), value :: run
      integer(c_int64_t), intent(in) :: cell_ids(*)
      integer(c_size_t), value :: count, axes
      type(c_ptr), intent(out) :: handle
    end function
    integer(c_int) function c_attach_place(handle, place, cell_ids, count, centres, axes) &
      bind(c, name="quorra_attach_place")
      import
      type(c_ptr), value :: handle, centres
      character(kind=c_char), intent(in) :: place(*)
      integer(c_int64_t), intent(in) :: cell_ids(*)
      integer(c_size_t), value :: count, axes
    end function
    integer(c_int) function c_declare_footprint(handle, place, cells) &
      bind(c, name="quorra_declare_footprint")
      import
      type(c_ptr), value :: handle
      character(kind=c_char), intent(in) :: place(*)
      integer(c_int64_t), value :: cells
    end function
    integer(c_int) function c_step_times(handle, field, times, count) &
      bind(c, name="quorra_step_times")
      import
      type(c_ptr), value :: handle
      character(kind=c_char), intent(in) :: field(*)
      real(c_double), intent(out) :: times(*)
      integer(c_size_t), intent(out) :: count
    end function
    integer(c_int) function c_send(handle, field, values, step, time) &
      bind(c, name="quorra_fortran_send")
      import
      type(c_ptr), value :: handle
      character(kind=c_char), intent(in) :: field(*)
      type(row), intent(in) :: values
      integer(c_int64_t), intent(in), optional :: step
      real(c_double), intent(in), optional :: time
    end function
    integer(c_int) function c_save(handle, checkpoint, folder) bind(c, name="quorra_save")
      import
      type(c_ptr), value :: handle
      integer(c_int64_t), value :: checkpoint
      character(kind=c_char), intent(in) :: folder(*)
    end function
    integer(c_int) function c_resume(handle, checkpoint, folder, found) &
      bind(c, name="quorra_resume")
      import
      type(c_ptr), value :: handle
      integer(c_int64_t), value :: checkpoint
      character(kind=c_char), intent(in) :: folder(*)
      integer(c_int64_t), intent(out) :: found
    end function
    integer(c_int) function c_ends_at(handle, field, last) bind(c, name="quorra_ends_at")
      import
      type(c_ptr), value :: handle
      character(kind=c_char), intent(in) :: field(*)
      real(c_double), value :: last
    end function
    integer(c_int) function c_finish(handle) bind(c, name="quorra_finish")
      import
      type(c_ptr), value :: handle
    end function
    subroutine c_abandon(handle, reason) bind(c, name="quorra_abandon")
      import
      type(c_ptr), value :: handle
      character(kind=c_char), intent(in) :: reason(*)
    end subroutine
    subroutine c_detach(handle) bind(c, name="quorra_detach")
      import
      type(c_ptr), value :: handle
    end subroutine
    type(c_ptr) function c_error() bind(c, name="quorra_error")
      import
    end function
    integer(c_size_t) function c_strlen(text) bind(c, name="strlen")
      import
      type(c_ptr), value :: text
    end function
  end interface

contains

  ! `comm` is an integer handle: with mpi_f08, pass comm%MPI_VAL. Without it, the run has one rank.
  ! `centres(:, i)` holds the one to three coordinates of `cell_ids(i)`.
  ! Give them whenever the solver knows them: quorra.h has the gain, and why they are optional. See
  ! journal/mesh-fingerprint.md.
  subroutine attach_64(self, cell_ids, comm, dir, run, status, centres)
    class(quorra_run), intent(inout) :: self
    integer(c_int64_t), intent(in), target :: cell_ids(..)
    integer, intent(in), optional, target :: comm
    character(*), intent(in), optional :: dir
    integer, intent(in), optional :: run
    integer, intent(out), optional :: status
    real(c_double), intent(in), optional, target :: centres(..)
    character(:, c_char), allocatable, target :: dir_text
    integer(c_int64_t), allocatable :: ids(:)
    real(c_double), allocatable, target :: coordinates(:, :)
    type(c_ptr) :: comm_pointer, dir_pointer, centres_pointer
    integer(c_size_t) :: axes

    call self%detach()
    comm_pointer = c_null_ptr
    dir_pointer = c_null_ptr
    self%id = -1
    if (present(comm)) comm_pointer = c_loc(comm)
    if (present(run)) self%id = run
    if (present(dir)) then
      dir_text = trim(dir)//c_null_char
      dir_pointer = c_loc(dir_text)
    end if
    allocate (ids, source=ids_64(cell_ids))
    call lay_out(centres, size(ids), coordinates, centres_pointer, axes)
    call settle(c_attach(comm_pointer, dir_pointer, self%id, ids, &
                         size(ids, kind=c_size_t), centres_pointer, axes, self%handle), status)
    if (.not. c_associated(self%handle)) return
    self%id = c_run_id(self%handle)
    self%attempt = c_attempt(self%handle)
    self%cells = c_cell_count(self%handle)
    self%steps = int(c_step_count(self%handle))
    self%epoch = 0
  end subroutine

  subroutine attach_32(self, cell_ids, comm, dir, run, status, centres)
    class(quorra_run), intent(inout) :: self
    integer(c_int32_t), intent(in), target :: cell_ids(..)
    integer, intent(in), optional :: comm, run
    character(*), intent(in), optional :: dir
    integer, intent(out), optional :: status
    real(c_double), intent(in), optional, target :: centres(..)
    call attach_64(self, ids_32(cell_ids), comm, dir, run, status, centres)
  end subroutine

  subroutine place_64(self, place, cell_ids, status, centres)
    class(quorra_run), intent(in) :: self
    character(*), intent(in) :: place
    integer(c_int64_t), intent(in), target :: cell_ids(..)
    integer, intent(out), optional :: status
    real(c_double), intent(in), optional, target :: centres(..)
    integer(c_int64_t), allocatable :: ids(:)
    real(c_double), allocatable, target :: coordinates(:, :)
    type(c_ptr) :: centres_pointer
    integer(c_size_t) :: axes

    allocate (ids, source=ids_64(cell_ids))
    call lay_out(centres, size(ids), coordinates, centres_pointer, axes)
    call settle(c_attach_place(self%handle, trim(place)//c_null_char, ids, &
                               size(ids, kind=c_size_t), centres_pointer, axes), status)
  end subroutine

  subroutine place_32(self, place, cell_ids, status, centres)
    class(quorra_run), intent(in) :: self
    character(*), intent(in) :: place
    integer(c_int32_t), intent(in), target :: cell_ids(..)
    integer, intent(out), optional :: status
    real(c_double), intent(in), optional, target :: centres(..)
    call place_64(self, place, ids_32(cell_ids), status, centres)
  end subroutine

  ! Without `place`, it is the study's own.
  subroutine footprint_64(self, cells, place, status)
    class(quorra_run), intent(in) :: self
    integer(c_int64_t), intent(in) :: cells
    character(*), intent(in), optional :: place
    integer, intent(out), optional :: status
    character(:, c_char), allocatable :: name
    name = "mesh"
    if (present(place)) name = trim(place)
    call settle(c_declare_footprint(self%handle, name//c_null_char, cells), status)
  end subroutine

  subroutine footprint_32(self, cells, place, status)
    class(quorra_run), intent(in) :: self
    integer(c_int32_t), intent(in) :: cells
    character(*), intent(in), optional :: place
    integer, intent(out), optional :: status
    call footprint_64(self, int(cells, c_int64_t), place, status)
  end subroutine

  ! gfortran 12 gives an empty expression the size -1, and `select rank` then finds no rank.
  logical function is_empty(dimensions, elements)
    integer, intent(in) :: dimensions, elements
    is_empty = dimensions > 0 .and. elements <= 0
  end function

  ! These two copy ids, which have one dimension. Their rank is assumed for the reason at locate_64.
  function ids_64(cell_ids) result(copy)
    integer(c_int64_t), intent(in), target :: cell_ids(..)
    integer(c_int64_t), allocatable :: copy(:)
    integer(c_int64_t), pointer :: row(:)

    if (is_empty(rank(cell_ids), size(cell_ids))) then
      allocate (copy(0))
      return
    end if
    select rank (cell_ids)
    rank (1)
      row => cell_ids
    rank default
      error stop "quorra: the cell ids must be an array of one dimension"
    end select
    allocate (copy(size(row)))
    copy(:) = row
  end function

  function ids_32(cell_ids) result(copy)
    integer(c_int32_t), intent(in), target :: cell_ids(..)
    integer(c_int64_t), allocatable :: copy(:)
    integer(c_int32_t), pointer :: row(:)

    if (is_empty(rank(cell_ids), size(cell_ids))) then
      allocate (copy(0))
      return
    end if
    select rank (cell_ids)
    rank (1)
      row => cell_ids
    rank default
      error stop "quorra: the cell ids must be an array of one dimension"
    end select
    allocate (copy(size(row)))
    copy(:) = row
  end function

  ! Makes a contiguous copy of the centres, if there are any, for C to read through `address`.
  subroutine lay_out(centres, cells, coordinates, address, axes)
    real(c_double), intent(in), optional, target :: centres(..)
    integer, intent(in) :: cells
    real(c_double), allocatable, target, intent(out) :: coordinates(:, :)
    type(c_ptr), intent(out) :: address
    integer(c_size_t), intent(out) :: axes
    real(c_double), pointer :: table(:, :)

    address = c_null_ptr
    axes = 0
    if (.not. present(centres)) return
    axes = 1
    if (is_empty(rank(centres), size(centres))) return
    select rank (centres)
    rank (2)
      table => centres
    rank default
      error stop "quorra: the centres must be an array of two dimensions"
    end select
    allocate (coordinates(size(table, 1), size(table, 2)))
    coordinates(:, :) = table
    axes = max(size(table, 1), 1)
    ! Otherwise the address stays null, for which every rank is refused.
    if (size(table, 2) == cells .and. size(table) > 0) address = c_loc(coordinates)
  end subroutine

  integer function field_steps(self, field)
    class(quorra_run), intent(in) :: self
    character(*), intent(in) :: field
    field_steps = int(c_field_steps(self%handle, trim(field)//c_null_char))
  end function

  integer(c_int64_t) function field_cells(self, field)
    class(quorra_run), intent(in) :: self
    character(*), intent(in) :: field
    field_cells = c_field_cells(self%handle, trim(field)//c_null_char)
  end function

  ! `values` has one dimension. If it were declared so, gfortran would lose the stride of some
  ! arguments: see journal/bugs/fortran-row-is-sent-with-its-neighbours.md.
  type(row) function row_64(values)
    real(c_double), intent(in), target :: values(..)
    real(c_double), pointer :: each(:)
    row_64 = row(rank(values), 8)
    if (is_empty(rank(values), size(values))) return
    select rank (values)
    rank (1)
      each => values
      row_64 = row(1, 8, size(each, kind=c_size_t), c_loc(each(lbound(each, 1))), &
                   c_loc(each(ubound(each, 1))))
    end select
  end function

  type(row) function row_32(values)
    real(c_float), intent(in), target :: values(..)
    real(c_float), pointer :: each(:)
    row_32 = row(rank(values), 4)
    if (is_empty(rank(values), size(values))) return
    select rank (values)
    rank (1)
      each => values
      row_32 = row(1, 4, size(each, kind=c_size_t), c_loc(each(lbound(each, 1))), &
                   c_loc(each(ubound(each, 1))))
    end select
  end function

  subroutine send_64(self, field, step, values, status)
    class(quorra_run), intent(in) :: self
    character(*), intent(in) :: field
    integer, intent(in) :: step
    real(c_double), intent(in), target :: values(..)
    integer, intent(out), optional :: status
    call settle(c_send(self%handle, trim(field)//c_null_char, row_64(values), step=int(step, c_int64_t)), status)
  end subroutine

  subroutine send_at_64(self, field, time, values, status)
    class(quorra_run), intent(in) :: self
    character(*), intent(in) :: field
    real(c_double), intent(in) :: time
    real(c_double), intent(in), target :: values(..)
    integer, intent(out), optional :: status
    call settle(c_send(self%handle, trim(field)//c_null_char, row_64(values), time=time), status)
  end subroutine

  subroutine send_32(self, field, step, values, status)
    class(quorra_run), intent(in) :: self
    character(*), intent(in) :: field
    integer, intent(in) :: step
    real(c_float), intent(in), target :: values(..)
    integer, intent(out), optional :: status
    call settle(c_send(self%handle, trim(field)//c_null_char, row_32(values), step=int(step, c_int64_t)), status)
  end subroutine

  subroutine send_at_32(self, field, time, values, status)
    class(quorra_run), intent(in) :: self
    character(*), intent(in) :: field
    real(c_double), intent(in) :: time
    real(c_float), intent(in), target :: values(..)
    integer, intent(out), optional :: status
    call settle(c_send(self%handle, trim(field)//c_null_char, row_32(values), time=time), status)
  end subroutine

  ! Empty if the field has no times.
  function step_times(self, field) result(times)
    class(quorra_run), intent(in) :: self
    character(*), intent(in) :: field
    real(c_double), allocatable :: times(:)
    integer(c_size_t) :: count
    allocate (times(self%field_steps(field)))
    call settle(c_step_times(self%handle, trim(field)//c_null_char, times, count))
    times = times(:count)
  end function

  function text_or_nothing(text) result(terminated)
    character(*), intent(in), optional :: text
    character(:, c_char), allocatable :: terminated
    terminated = c_null_char
    if (present(text)) terminated = trim(text)//c_null_char
  end function

  subroutine save(self, checkpoint, folder, status)
    class(quorra_run), intent(in) :: self
    integer, intent(in) :: checkpoint
    character(*), intent(in), optional :: folder
    integer, intent(out), optional :: status
    call settle(c_save(self%handle, int(checkpoint, c_int64_t), text_or_nothing(folder)), status)
  end subroutine

  ! Without `checkpoint` it takes the newest, and `found` is -1 if there is none.
  subroutine resume(self, checkpoint, folder, found, status)
    class(quorra_run), intent(in) :: self
    integer, intent(in), optional :: checkpoint
    character(*), intent(in), optional :: folder
    integer, intent(out), optional :: found, status
    integer(c_int64_t) :: wanted, taken
    wanted = -1
    if (present(checkpoint)) wanted = checkpoint
    call settle(c_resume(self%handle, wanted, text_or_nothing(folder), taken), status)
    if (present(found)) found = int(taken)
  end subroutine

  ! A short run must give a field's last step or time, before it sends that.
  subroutine ends_at_time(self, field, last, status)
    class(quorra_run), intent(in) :: self
    character(*), intent(in) :: field
    real(c_double), intent(in) :: last
    integer, intent(out), optional :: status
    call settle(c_ends_at(self%handle, trim(field)//c_null_char, last), status)
  end subroutine

  subroutine ends_at_step(self, field, last, status)
    class(quorra_run), intent(in) :: self
    character(*), intent(in) :: field
    integer, intent(in) :: last
    integer, intent(out), optional :: status
    call ends_at_time(self, field, real(last, c_double), status)
  end subroutine

  subroutine finish(self, status)
    class(quorra_run), intent(inout) :: self
    integer, intent(out), optional :: status
    call settle(c_finish(self%handle), status)
    if (c_associated(self%handle)) self%epoch = c_epoch(self%handle)
  end subroutine

  subroutine abandon(self, reason)
    class(quorra_run), intent(in) :: self
    character(*), intent(in) :: reason
    character(2001) :: text  ! not on the heap, since a signal handler may call this
    integer :: last
    text = reason
    last = min(len_trim(reason) + 1, len(text))
    text(last:last) = c_null_char
    call c_abandon(self%handle, text)
  end subroutine

  subroutine detach(self)
    class(quorra_run), intent(inout) :: self
    call c_detach(self%handle)
    self%handle = c_null_ptr
  end subroutine

  function quorra_error() result(message)
    character(:), allocatable :: message
    character(kind=c_char), pointer :: letters(:)
    call c_f_pointer(c_error(), letters, [c_strlen(c_error())])
    allocate (character(size(letters)) :: message)
    message = transfer(letters, message)
  end function

  subroutine settle(outcome, status)
    integer(c_int), intent(in) :: outcome
    integer, intent(out), optional :: status
    if (present(status)) then
      status = outcome
    else if (outcome /= quorra_ok) then
      write (error_unit, "(2a)") "error: ", quorra_error()
      error stop 1
    end if
  end subroutine
end module
