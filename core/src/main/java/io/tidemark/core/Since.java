package io.tidemark.core;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record, a record's field or an enum constant that nodes below a {@link FeatureLevel} cannot read. A marked field
 * is a primitive or nullable, and is left out while it is 0, false or null, so older nodes never meet it unused.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD, ElementType.METHOD})
public @interface Since {
    int value();
}
