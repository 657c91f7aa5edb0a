/* SPIN reports a failed assertion by its expression, so each property is asserted through a
 * variable that has its name. A hidden variable is no part of the state. */
#define DECLARE_PROPERTY(name) hidden byte name
#define ASSERT_PROPERTY(name, condition) name = (condition); assert(name)

#define BIT(index) (1 << (index))
